package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.MachineSpeed;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Compares the machines of similar nodes with their median, without the delays that a node's own
 * load explains.
 */
final class SpeedComparison {
  private static final double LOST_CPU_MARGIN_PERCENT = 35;

  /** A delay reaches its limit at three times the usual one, plus this. */
  private static final double DELAY_MARGIN_MICROS = 10_000;

  /** The sync of a node that reports a slow disk counts as at least this long. */
  private static final long SLOW_DISK_MICROS = 300_000;

  /** A node's own traffic can fill its link, which raises the limit by up to this factor. */
  private static final double MAX_LOAD_FACTOR = 4;

  /** A lower mean load of the nodes counts as this, because it fills no link. */
  private static final double MIN_MEAN_REQUESTS_PER_SECOND = 5_000;

  /** Processes on the same cores compete with each other, so the one that loses least counts. */
  private final Map<Integer, Integer> lostPercentsByCoreSetId = new HashMap<>();

  /** The fastest sync in a node's groups, whose replicas all write the same entries. */
  private final Map<Integer, Long> groupSyncMicrosByNodeId = new HashMap<>();

  private final Map<Integer, Double> requestRatesByNodeId = new HashMap<>();
  private final double meanRequestRate;
  private final long medianLostPercent;
  private final long medianSyncMicros;
  private final long medianRoundTripMicros;

  /** Each of {@code nodes}, which is not empty, has reported its speed. */
  SpeedComparison(ClusterView view, List<ObservedNode> nodes) {
    Map<Integer, Long> syncMicrosByNodeId = new HashMap<>();
    for (ObservedNode node : nodes) {
      MachineSpeed speed = getSpeed(node);
      lostPercentsByCoreSetId.merge(speed.coreSetId(), speed.lostCpuPercent(), Math::min);
      syncMicrosByNodeId.put(node.getId(), getSyncMicros(node));
    }
    for (GroupPlacement group : view.getMap().groups()) {
      long fastestMicros =
          group.replicas().stream()
              .filter(replica -> syncMicrosByNodeId.containsKey(replica.id()))
              .mapToLong(replica -> requireNonNull(syncMicrosByNodeId.get(replica.id())))
              .min()
              .orElse(0);
      for (NodeRef replica : group.replicas()) {
        groupSyncMicrosByNodeId.merge(replica.id(), fastestMicros, Math::max);
      }
      GroupStatus status = view.findLeaderReport(group.id());
      if (status != null) {
        double requestRate = (double) status.readsPerSecond() + status.writesPerSecond();
        requestRatesByNodeId.merge(status.record().leader().id(), requestRate, Double::sum);
        requestRatesByNodeId.merge(status.record().witness().node().id(), requestRate, Double::sum);
      }
    }
    meanRequestRate = nodes.stream().mapToDouble(this::getRequestRate).average().orElse(0);
    medianLostPercent = computeMedian(nodes, this::getLostPercent);
    medianSyncMicros = computeMedian(nodes, SpeedComparison::getSyncMicros);
    medianRoundTripMicros = computeMedian(nodes, node -> getSpeed(node).roundTripMicros());
  }

  /** Returns 0 for a usual machine, and 1 if its cores, disk or link are just at their limit. */
  double computeExcess(ObservedNode node) {
    double cpuExcess = (getLostPercent(node) - medianLostPercent) / LOST_CPU_MARGIN_PERCENT;
    double diskExcess =
        computeDelayExcess(
            getSyncMicros(node),
            Math.max(medianSyncMicros, groupSyncMicrosByNodeId.getOrDefault(node.getId(), 0L)));
    double loadFactor =
        Math.clamp(
            getRequestRate(node) / Math.max(meanRequestRate, MIN_MEAN_REQUESTS_PER_SECOND),
            1,
            MAX_LOAD_FACTOR);
    double linkExcess =
        computeDelayExcess(getSpeed(node).roundTripMicros(), medianRoundTripMicros) / loadFactor;
    return Math.max(cpuExcess, Math.max(diskExcess, linkExcess));
  }

  String describeNode(ObservedNode node) {
    return "lostCpuPercent=%d (median %d), syncMicros=%d (median %d), roundTripMicros=%d (median %d)"
        .formatted(
            getLostPercent(node),
            medianLostPercent,
            getSyncMicros(node),
            medianSyncMicros,
            getSpeed(node).roundTripMicros(),
            medianRoundTripMicros);
  }

  private static double computeDelayExcess(long delayMicros, long usualMicros) {
    return (delayMicros - usualMicros) / (2 * usualMicros + DELAY_MARGIN_MICROS);
  }

  /** Returns the lower median, so that one of two nodes can differ from it. */
  private static long computeMedian(
      List<ObservedNode> nodes, ToLongFunction<ObservedNode> getValue) {
    return nodes.stream().mapToLong(getValue).sorted().toArray()[(nodes.size() - 1) / 2];
  }

  private long getLostPercent(ObservedNode node) {
    return requireNonNull(lostPercentsByCoreSetId.get(getSpeed(node).coreSetId()));
  }

  private double getRequestRate(ObservedNode node) {
    return requestRatesByNodeId.getOrDefault(node.getId(), 0.0);
  }

  private static long getSyncMicros(ObservedNode node) {
    return Math.max(getSpeed(node).syncMicros(), node.report().slowDisk() ? SLOW_DISK_MICROS : 0);
  }

  private static MachineSpeed getSpeed(ObservedNode node) {
    return requireNonNull(node.report().speed());
  }
}
