package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the keys of one group, so that all of its load consists of cache hits. */
final class ReadHotspot {
  private static final int READS_PER_STEP = 20;
  private static final int STEP_MILLIS = 10;
  private static final int TIMEOUT_MILLIS = 20_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final Clients clients;

  ReadHotspot(Cluster cluster, Clients clients) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.clients = clients;
  }

  void runUntilSplit() {
    separateGroups();
    sendReads(
        cluster.getGroups().stream()
            .map(group ->
                KeySpace.KEYS.stream()
                    .filter(key -> cluster.findOwnerId(key) == group.getId())
                    .toList())
            .max(Comparator.comparingInt(List::size))
            .orElseThrow());
    simulator.runUntil(
        Invariant.LIVENESS, TIMEOUT_MILLIS, () -> hasSplit() ? null : "reads have moved no range");
  }

  /** Only the planner has moved ranges so far. A deposed source reports no success to it. */
  private boolean hasSplit() {
    return simulator.getPathCount(RarePath.RANGE_ADOPTED) > 0;
  }

  private void sendReads(List<ObjectKey> keys) {
    if (!hasSplit()) {
      GatewayNode gateway = simulator.drawElement(cluster.getGateways());
      for (int count = 0; count < READS_PER_STEP; count++) {
        clients.getObject(gateway, simulator.drawElement(keys));
      }
      simulator.scheduleWithin(STEP_MILLIS, STEP_MILLIS, () -> sendReads(keys));
    }
  }

  /** This load moves no range between groups with the same leader, or in a cluster of one cell. */
  private void separateGroups() {
    Set<NodeRef> leaders = new HashSet<>();
    for (SimulatedGroup group : cluster.getGroups()) {
      List<NodeRef> replicas = new ArrayList<>(cluster.getPlacement(group).replicas());
      while (!leaders.add(replicas.getFirst())) {
        Collections.rotate(replicas, 1);
      }
      List<NodeRef> placed =
          cluster.getGroups().stream()
              .flatMap(other -> cluster.getPlacement(other).replicas().stream())
              .toList();
      cluster.getStorageNodes().stream()
          .map(StorageNode::getSelf)
          .filter(node -> !placed.contains(node))
          .findFirst()
          .ifPresent(unused -> replicas.set(2, unused));
      cluster.updatePlacement(group, replicas, 0);
    }
  }
}
