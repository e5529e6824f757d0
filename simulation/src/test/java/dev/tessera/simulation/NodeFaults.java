package dev.tessera.simulation;

import java.util.List;

/** Crashes, pauses and partitions. Each ends by itself. */
final class NodeFaults {
  static final int LONG_PAUSE_MILLIS = 30_000;
  private static final int BURST_MILLIS = 600;

  private final Simulator simulator;
  private final Cluster cluster;
  private final Workload workload;
  private int activeCount;

  NodeFaults(Cluster cluster, Workload workload) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.workload = workload;
  }

  int getActiveCount() {
    return activeCount;
  }

  /** Returns a duration that is near each of the protocol's timeouts with a similar probability. */
  int drawDurationMillis() {
    return simulator.drawInt(1, 25 << simulator.drawInt(0, 8));
  }

  void crashNode(Node node, int durationMillis, Runnable afterRestart) {
    if (node.getProcess().isAlive()) {
      node.crash();
      cluster.publishMap();
      scheduleEnd(
          durationMillis,
          () -> {
            node.start();
            cluster.publishMap();
            afterRestart.run();
          });
    }
  }

  void crashNode(Node node) {
    crashNode(node, drawDurationMillis(), () -> {});
  }

  /** Pauses {@code node}, whose clock stands still in half of the cases. */
  void pauseNode(Node node, int durationMillis) {
    pauseNode(node, durationMillis, simulator.drawBoolean(0.5) ? durationMillis : 0);
  }

  void pauseNode(Node node, int durationMillis, int frozenMillis) {
    SimulatedProcess process = node.getProcess();
    if (process.isRunning()) {
      simulator.trace(() ->
          "pause " + node + " durationMillis=" + durationMillis + " frozenMillis=" + frozenMillis);
      process.pause();
      scheduleEnd(durationMillis, () -> process.resume(frozenMillis));
    }
  }

  /** Cuts {@code node} off from {@code peers}, in one direction or in both. */
  void partitionNode(Node node, List<? extends Node> peers, int durationMillis) {
    int direction = simulator.drawInt(-1, 1);
    simulator.trace(() ->
        "partition %s peers=%s direction=%d durationMillis=%d"
            .formatted(node, peers, direction, durationMillis));
    for (Node peer : peers) {
      if (direction >= 0) {
        scheduleEnd(durationMillis, cluster.getNetwork().blockLink(node, peer));
      }
      if (direction <= 0) {
        scheduleEnd(durationMillis, cluster.getNetwork().blockLink(peer, node));
      }
    }
  }

  /** Runs {@code action} after {@code durationMillis}. The fault phase does not end before that. */
  void scheduleEnd(int durationMillis, Runnable action) {
    activeCount++;
    workload.raiseRate(BURST_MILLIS);
    simulator.scheduleWithin(
        durationMillis,
        durationMillis,
        () -> {
          activeCount--;
          workload.raiseRate(BURST_MILLIS);
          action.run();
        });
  }
}
