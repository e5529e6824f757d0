package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks fence sets whether their epochs are still open, with one call to each storage node for all
 * groups of a flush. A read joins only a round that has not been sent, because an earlier
 * confirmation may predate a seal and a write that the read must see.
 */
final class EpochConfirmations {
  private static final BatchQueue.Kind KIND =
      new BatchQueue.Kind("confirmations", /* hasWrites= */ false, 1_024, 2);

  /** One question to each unsuspected member of a fence set. */
  static final class Round {
    private final GroupEpoch epoch;
    private final CompletableFuture<Empty> result = new CompletableFuture<>();
    private final List<Runnable> overdueListeners = new ArrayList<>(1);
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

    private void recordResponse(boolean isOpen) {
      awaitedCount--;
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
      if (!result.isDone()) {
        overdueListeners.forEach(Runnable::run);
      }
    }
  }

  private final GroupCalls calls;
  private final Map<NodeRef, BatchQueue<Round>> queues = new HashMap<>();
  private final Map<Integer, Round> lastRoundsByGroup = new HashMap<>();

  EpochConfirmations(GroupCalls calls) {
    this.calls = calls;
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
        queues.computeIfAbsent(node, this::createQueue).add(round);
      }
    }
    round.failIfImpossible();
    calls.failAfterEpoch(groupId, record.epoch(), /* node= */ null, round.result);
    return round;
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
