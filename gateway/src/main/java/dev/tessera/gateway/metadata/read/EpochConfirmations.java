package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmResponse;
import dev.tessera.protocol.metadata.MetadataRpc.EpochStatus;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks fence sets whether their epochs are still open, with one call to each storage node for all
 * groups of a flush. A read joins only a round that has not been sent, because an earlier
 * confirmation may predate a seal and a write that the read must see.
 *
 * <p>A busy gateway with many peers asks the nodes that get a packet anyway, and others only to
 * complete a majority. It asks the rest when a call fails or is overdue.
 */
final class EpochConfirmations {
  private static final BatchQueue.Kind KIND =
      new BatchQueue.Kind("confirmations", /* hasWrites= */ false, 1_024, 2);
  private static final BatchQueue.Kind ROUNDS =
      new BatchQueue.Kind("rounds", /* hasWrites= */ false, 1_024, 2);

  /** One question to the unsuspected members of a fence set. */
  final class Round {
    private final GroupEpoch epoch;
    private final CompletableFuture<Empty> result = new CompletableFuture<>();
    private final List<Runnable> overdueListeners = new ArrayList<>(1);
    private final List<NodeRef> unaskedNodes = new ArrayList<>(3);
    private int missingCount;
    private int awaitedCount;
    private boolean isSent;

    private Round(GroupEpoch epoch, int majority) {
      this.epoch = epoch;
      this.missingCount = majority;
    }

    /** Completes when a majority has confirmed the epoch, and fails once that is impossible. */
    CompletableFuture<Empty> getResult() {
      return result;
    }

    /** {@code listener} runs, possibly repeatedly, while the result waits for an overdue call. */
    void addOverdueListener(Runnable listener) {
      overdueListeners.add(listener);
    }

    private void askNode(NodeRef node) {
      unaskedNodes.remove(node);
      queues.computeIfAbsent(node, EpochConfirmations.this::createQueue).add(this);
    }

    private void askRemainingNodes() {
      while (!unaskedNodes.isEmpty() && !result.isDone()) {
        askNode(unaskedNodes.getLast());
      }
    }

    private void recordResponse(boolean isOpen) {
      awaitedCount--;
      if (!isOpen) {
        askRemainingNodes();
      }
      if (isOpen && --missingCount == 0) {
        result.complete(Empty.INSTANCE);
      } else {
        failIfImpossible();
      }
    }

    private void failIfImpossible() {
      if (awaitedCount < missingCount && !result.isDone()) {
        result.completeExceptionally(
            new RpcException(RpcException.Code.UNAVAILABLE, "No majority confirmed " + epoch));
      }
    }

    private void reportOverdue() {
      if (!unaskedNodes.isEmpty()) {
        askRemainingNodes();
      } else if (!result.isDone()) {
        overdueListeners.forEach(Runnable::run);
      }
    }
  }

  private final GroupCalls calls;
  private final Map<NodeRef, BatchQueue<Round>> queues = new HashMap<>();
  private final Map<Integer, Round> lastRoundsByGroup = new HashMap<>();

  /** Its batch follows the flush's writes and refills, whose queues were ready before. */
  private final BatchQueue<Round> unassignedRounds;

  EpochConfirmations(GroupCalls calls) {
    this.calls = calls;
    unassignedRounds = new BatchQueue<>(calls.getLoop(), ROUNDS, _ -> 1, this::assignRounds);
  }

  /**
   * Returns whether the gateway should confirm the epoch, and not the witness. That saves a round
   * trip and costs calls, which matter only if they are frequent and each serves few reads.
   */
  boolean shouldConfirm(EpochRecord record) {
    if (!calls.getLoop().isDelaying() && !calls.getLoop().getPolicy().areCallsCheap()) {
      return false;
    }
    int reachableCount = 0;
    for (NodeRef node : record.fenceSet()) {
      reachableCount += calls.getValidationPolicy().isSuspected(node) ? 0 : 1;
    }
    return reachableCount >= record.getMajority();
  }

  /** Returns a round whose calls all start after this method was called. */
  Round joinRound(int groupId, EpochRecord record) {
    Round last = lastRoundsByGroup.get(groupId);
    if (last != null
        && last.epoch.epoch() == record.epoch()
        && !last.isSent
        && !last.result.isDone()) {
      return last;
    }
    Round round = new Round(new GroupEpoch(groupId, record.epoch()), record.getMajority());
    lastRoundsByGroup.put(groupId, round);
    for (NodeRef node : record.fenceSet()) {
      if (!calls.getValidationPolicy().isSuspected(node)) {
        round.awaitedCount++;
        round.unaskedNodes.add(node);
      }
    }
    round.failIfImpossible();
    if (calls.getLoop().getPolicy().areCallsCheap()) {
      round.askRemainingNodes();
    } else {
      unassignedRounds.add(round);
    }
    calls.failAfterEpoch(groupId, record.epoch(), /* node= */ null, round.result);
    return round;
  }

  /** A node that has recently been overdue is asked, but is not part of the expected majority. */
  private CompletableFuture<?> assignRounds(List<Round> rounds) {
    Set<NodeRef> addedNodes = new HashSet<>();
    for (Round round : rounds) {
      int lackingCount = round.missingCount;
      for (NodeRef node : List.copyOf(round.unaskedNodes)) {
        if (!isHealthy(node) || calls.isCalledInFlush(node) || addedNodes.contains(node)) {
          lackingCount -= isHealthy(node) ? 1 : 0;
          round.askNode(node);
        }
      }
      // Gateways differ in their flush numbers, which spreads the additional packets.
      for (; lackingCount > 0 && !round.unaskedNodes.isEmpty(); lackingCount--) {
        NodeRef node =
            round.unaskedNodes.get(
                Math.floorMod(calls.getLoop().getFlushNumber(), round.unaskedNodes.size()));
        addedNodes.add(node);
        round.askNode(node);
      }
    }
    return completedFuture(Empty.INSTANCE);
  }

  private boolean isHealthy(NodeRef node) {
    return calls.getValidationPolicy().getState(node) == PeerState.HEALTHY;
  }

  private BatchQueue<Round> createQueue(NodeRef node) {
    return new BatchQueue<>(calls.getLoop(), KIND, _ -> 1, rounds -> sendRounds(node, rounds));
  }

  private CompletableFuture<?> sendRounds(NodeRef node, List<Round> rounds) {
    rounds.removeIf(round -> round.result.isDone());
    if (rounds.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    List<GroupEpoch> epochs = new ArrayList<>(rounds.size());
    for (Round round : rounds) {
      round.isSent = true;
      epochs.add(round.epoch);
    }
    CompletableFuture<ConfirmResponse> call =
        calls.callNode(
            node,
            MetadataRpc.CONFIRM,
            new ConfirmRequest(node.id(), epochs),
            calls.getValidationTimeoutMillis());
    calls
        .getValidationPolicy()
        .watchCall(
            node,
            call,
            () -> {
              rounds.forEach(Round::reportOverdue);
              failQueuedRounds(node);
              return false;
            });
    Futures.onComplete(
        call,
        response -> {
          for (int index = 0; index < rounds.size(); index++) {
            rounds.get(index).recordResponse(response.results().get(index) == EpochStatus.OPEN);
          }
        },
        _ -> rounds.forEach(round -> round.recordResponse(false)));
    return call;
  }

  /** The rounds that wait behind an overdue call continue without its node. */
  private void failQueuedRounds(NodeRef node) {
    BatchQueue<Round> queue = queues.get(node);
    if (queue != null && queue.isBlocked()) {
      queue.drain().forEach(round -> round.recordResponse(false));
    }
  }
}
