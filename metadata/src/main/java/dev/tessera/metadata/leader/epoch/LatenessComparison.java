package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Compares how long the threads of a leader and of its followers wait for a core, by {@link
 * FailureDetector#getMeanLatenessMicros}. It calls nobody while the preferred replica leads and is
 * not late.
 */
final class LatenessComparison {
  private static final int LATENESS_VERSION = WireVersions.VERSION_4;

  // A busy machine with enough cores is up to about 1 ms late, and a saturated one 4 ms or more.
  private static final long MIN_LEAVING_LATENESS_MICROS = 2_500;
  private static final int MIN_LEAVING_RATIO = 3;

  // Lower, so that a machine near the limits above does not get the leadership back.
  private static final long MAX_RETURNING_LATENESS_MICROS = 2_000;
  private static final int MAX_RETURNING_RATIO = 2;

  private record Reading(NodeRef node, long latenessMicros) {}

  private final LeaderTerm term;

  LatenessComparison(LeaderTerm term) {
    this.term = term;
  }

  /** Returns the least late of {@code followers}, if this node is several times later. */
  CompletableFuture<Optional<NodeRef>> findFasterFollower(List<NodeRef> followers) {
    long ownMicros = getOwnLatenessMicros();
    return readLateness(ownMicros < MIN_LEAVING_LATENESS_MICROS ? List.of() : followers)
        .thenApply(readings ->
            readings.stream()
                .min(Comparator.comparingLong(Reading::latenessMicros))
                .filter(fastest -> MIN_LEAVING_RATIO * fastest.latenessMicros <= ownMicros)
                .map(Reading::node));
  }

  /** Returns whether {@code follower} reports that it is much later than this node. */
  CompletableFuture<Boolean> isSlower(NodeRef follower) {
    long limitMicros =
        Math.max(MAX_RETURNING_LATENESS_MICROS, MAX_RETURNING_RATIO * getOwnLatenessMicros());
    return readLateness(List.of(follower))
        .thenApply(
            readings -> readings.stream().anyMatch(reading -> reading.latenessMicros > limitMicros));
  }

  private long getOwnLatenessMicros() {
    return term.getNode().rpc().getFailureDetector().getMeanLatenessMicros();
  }

  private CompletableFuture<List<Reading>> readLateness(List<NodeRef> nodes) {
    if (!term.getNode().clusterMap().get().allowsWireVersion(LATENESS_VERSION)) {
      return completedFuture(List.of());
    }
    return Futures.collectSuccesses(
        nodes.stream()
            .map(node ->
                term.call(node.address(), ReplicaRpc.READ_LATENESS, Empty.INSTANCE)
                    .thenApply(lateness -> new Reading(node, lateness.meanMicros())))
            .toList());
  }
}
