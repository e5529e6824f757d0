package dev.tessera.witness;

import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmResponse;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks storage nodes whether epochs are still open. Each node has at most one request in flight,
 * which covers all waiting responses of all groups, so a slow node delays no other.
 *
 * <p>Every request has a new round number. A response counts only rounds that started after it
 * arrived: an earlier confirmation may predate a seal and a write that the reader must see.
 */
final class ConfirmationRounds {
  private static final int ROUNDS_PER_CALL_TIMEOUT = 2;
  private static final long RETRY_DELAY_MILLIS = 10;
  private static final long HEDGE_MILLIS = 2;

  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final Map<NodeRef, NodeChannel> channels = new HashMap<>();
  private final Set<EpochConfirmation> hedgedEpochs = new HashSet<>();
  private long nextRound = 1;

  ConfirmationRounds(Scheduler scheduler, RpcClient rpc) {
    this.scheduler = scheduler;
    this.rpc = rpc;
  }

  CompletableFuture<Empty> confirmEpoch(EpochConfirmation epoch) {
    CompletableFuture<Empty> confirmed = epoch.awaitRound(nextRound, scheduler.getMillis());
    for (NodeRef node : epoch.getFenceSet()) {
      if (!epoch.isSpare(node)) {
        channels.computeIfAbsent(node, NodeChannel::new).addEpoch(epoch);
      } else if (hedgedEpochs.add(epoch)) {
        long round = nextRound;
        scheduler.schedule(HEDGE_MILLIS, () -> hedgeRound(epoch, node, round));
      }
    }
    return confirmed;
  }

  /** Asks the spare node if {@code round} is unconfirmed, and checks again while responses wait. */
  private void hedgeRound(EpochConfirmation epoch, NodeRef node, long round) {
    if (epoch.isWaitingFor(round)) {
      channels.computeIfAbsent(node, NodeChannel::new).addEpoch(epoch);
    }
    long latestRound = nextRound;
    if (epoch.isWaitingFor(latestRound)) {
      scheduler.schedule(HEDGE_MILLIS, () -> hedgeRound(epoch, node, latestRound));
    } else {
      hedgedEpochs.remove(epoch);
    }
  }

  private final class NodeChannel {
    private final NodeRef node;
    private final Set<EpochConfirmation> waitingEpochs = new LinkedHashSet<>();

    private boolean busy;

    NodeChannel(NodeRef node) {
      this.node = node;
    }

    void addEpoch(EpochConfirmation epoch) {
      waitingEpochs.add(epoch);

      if (!busy) {
        busy = true;
        scheduler.execute(this::startRound);
      }
    }

    private void startRound() {

      waitingEpochs.removeIf(epoch -> !epoch.needsConfirmationFrom(node));
      if (waitingEpochs.isEmpty()) {
        busy = false;
        return;
      }
      long round = nextRound++;
      List<EpochConfirmation> epochs = List.copyOf(waitingEpochs);
      List<GroupEpoch> groupEpochs = new ArrayList<>(epochs.size());
      epochs.forEach(epoch -> groupEpochs.add(epoch.getGroupEpoch()));
      Futures.onComplete(
          rpc.call(
              node.address(),
              MetadataRpc.CONFIRM,
              new ConfirmRequest(node.id(), groupEpochs),
              rpc.getFailureDetector().getCallTimeoutMillis() / ROUNDS_PER_CALL_TIMEOUT),
          response -> finishRound(round, epochs, response),
          failure -> scheduler.schedule(RETRY_DELAY_MILLIS, this::startRound));
    }

    private void finishRound(long round, List<EpochConfirmation> epochs, ConfirmResponse response) {
      boolean progressed = false;
      for (int index = 0; index < epochs.size(); index++) {
        switch (response.results().get(index)) {
          case OPEN -> {
            epochs.get(index).recordConfirmation(node, round);
            progressed = true;
          }
          case SEALED -> epochs.get(index).endEpoch();
          case UNKNOWN -> {}
        }
      }
      if (progressed) {
        scheduler.execute(this::startRound);
      } else {
        scheduler.schedule(RETRY_DELAY_MILLIS, this::startRound);
      }
    }
  }
}
