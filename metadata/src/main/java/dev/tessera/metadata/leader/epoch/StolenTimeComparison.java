package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the {@link NodeContext#stolenCpuPercent} of a leader with its followers'. It calls
 * nobody while the preferred replica leads and is not slow.
 */
final class StolenTimeComparison {
  private static final int STOLEN_TIME_VERSION = WireVersions.VERSION_4;

  private static final int MIN_LEAVING_PERCENT = 40;
  private static final double MIN_LEAVING_RATIO = 2;

  // Lower, so that a machine near the limits above does not get the leadership back.
  private static final int MAX_RETURNING_PERCENT = 25;
  private static final double MAX_RETURNING_RATIO = 1.25;

  private record Reading(NodeRef node, int percent) {}

  private final LeaderTerm term;

  StolenTimeComparison(LeaderTerm term) {
    this.term = term;
  }

  /** Returns the fastest of {@code followers}, if this node is much slower. */
  CompletableFuture<Optional<NodeRef>> findFasterFollower(List<NodeRef> followers) {
    int ownPercent = term.getNode().stolenCpuPercent().getAsInt();
    return readNodes(ownPercent < MIN_LEAVING_PERCENT ? List.of() : followers)
        .thenApply(readings ->
            readings.stream()
                .min(Comparator.comparingInt(Reading::percent))
                .filter(fastest -> MIN_LEAVING_RATIO * fastest.percent <= ownPercent)
                .map(Reading::node));
  }

  /** Returns whether {@code follower} reports that it is slower than this node. */
  CompletableFuture<Boolean> isSlower(NodeRef follower) {
    double maxPercent =
        Math.max(
            MAX_RETURNING_PERCENT,
            MAX_RETURNING_RATIO * term.getNode().stolenCpuPercent().getAsInt());
    return readNodes(List.of(follower))
        .thenApply(readings -> readings.stream().anyMatch(reading -> reading.percent > maxPercent));
  }

  private CompletableFuture<List<Reading>> readNodes(List<NodeRef> nodes) {
    if (!term.getNode().clusterMap().get().allowsWireVersion(STOLEN_TIME_VERSION)) {
      return completedFuture(List.of());
    }
    return Futures.collectSuccesses(
        nodes.stream()
            .map(node ->
                term.call(node.address(), ReplicaRpc.READ_STOLEN_TIME, Empty.INSTANCE)
                    .thenApply(stolen -> new Reading(node, stolen.percent())))
            .toList());
  }
}
