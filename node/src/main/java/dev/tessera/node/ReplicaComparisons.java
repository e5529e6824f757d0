package dev.tessera.node;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.raft.jraft.JraftHost;
import dev.tessera.rpc.WireVersions;

/** Connects the comparison of a node's Raft replicas to the cluster's wire version and status. */
final class ReplicaComparisons {
  private ReplicaComparisons() {}

  /** Call it before {@code coordinator} starts. */
  static void connectHost(JraftHost host, CoordinatorClient coordinator) {
    coordinator.addListener(
        Runnable::run,
        map -> host.setComparisonAllowed(map.allowsWireVersion(WireVersions.VERSION_3)));
    coordinator.reportDivergence(host::hasDivergedReplica);
  }
}
