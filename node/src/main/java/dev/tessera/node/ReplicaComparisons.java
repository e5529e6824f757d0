package dev.tessera.node;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.raft.jraft.JraftHost;

/** Starts the comparison of a node's Raft replicas, and reports its result to the coordinators. */
final class ReplicaComparisons {
  private ReplicaComparisons() {}

  /** Call it before {@code coordinator} starts. */
  static void connectHost(JraftHost host, CoordinatorClient coordinator) {
    host.setWireVersion(() -> coordinator.getMap().wireVersion());
    host.setComparisonAllowed(true);
    coordinator.reportDivergence(host::hasDivergedReplica);
  }
}
