package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.ErasureStatus;
import dev.tessera.protocol.cluster.NodeInfo;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cluster-wide gauges. Only the leader has values; the other coordinators report 0. */
final class ClusterMetrics {
  private final MeterRegistry meters;
  private final MultiGauge impairedNodes;
  private final MultiGauge erasureHolders;
  private volatile @Nullable ClusterStatus status;
  private volatile boolean waiting;

  ClusterMetrics(MeterRegistry meters) {
    this.meters = meters;
    impairedNodes = MultiGauge.builder("tessera.cluster.node.impaired").register(meters);
    erasureHolders = MultiGauge.builder("tessera.cluster.erasure.holder").register(meters);
    registerGauge("coordinator.leader", _ -> 1);
    registerErasureTime("cluster.erased.before.seconds", ErasureStatus::erasedBeforeMillis);
    registerErasureTime("cluster.erasure.margin.seconds", ErasureStatus::marginMillis);
    Gauge.builder("tessera.coordinator.waiting", () -> waiting ? 1 : 0).register(meters);
    registerGauge("cluster.groups.stalled", cluster -> cluster.stalledGroupIds().size());
    registerGauge("cluster.gateways.serving", ClusterStatus::countServingGateways);
    registerGauge("cluster.clocks.skewed", cluster -> cluster.clockSkews().size());
    registerGauge("cluster.groups.degraded", ClusterStatus::degradedGroupCount);
    registerGauge(
        "cluster.groups.leaderless",
        cluster -> (long) cluster.map().groups().size() - cluster.groups().size());
    registerGauge("cluster.volumes.degraded", cluster -> cluster.volumes().degradedCount());
    registerGauge("cluster.volumes.moving", cluster -> cluster.volumes().movingCount());
    registerGauge("cluster.volumes.blocked", cluster -> cluster.volumes().blockedCount());
    registerGauge("cluster.repair.remaining.bytes", cluster -> cluster.volumes().bytesToCopy());
    registerGauge(
        "cluster.replacement.suspended", cluster -> cluster.replacementSuspended() ? 1 : 0);
    registerNodeSum("cluster.capacity.bytes", NodeStatus::capacityBytes);
    registerNodeSum("cluster.free.bytes", NodeStatus::freeBytes);
    registerGauge("cluster.blobs.lost", cluster -> cluster.volumes().lostBlobCount());
    registerNodeSum("cluster.blobs.corrupt", NodeStatus::corruptBlobCount);
    for (NodeInfo.Role role : NodeInfo.Role.values()) {
      String[] tags = {"node_role", role.name().toLowerCase(Locale.ROOT)};
      registerNodeSum(
          "cluster.nodes.live",
          node -> node.info().role() == role && node.info().live() ? 1 : 0,
          tags);
      registerNodeSum(
          "cluster.nodes.slow",
          node -> node.info().role() == role && node.info().slow() ? 1 : 0,
          tags);
      registerNodeSum(
          "cluster.nodes.down",
          node -> node.info().role() == role && !node.info().live() && !node.isDrained() ? 1 : 0,
          tags);
    }
  }

  void setStatus(@Nullable ClusterStatus status) {
    this.status = status;
    List<NodeStatus> nodes = status == null ? List.of() : status.nodes();
    List<String> nodeNames = nodes.stream().map(node -> node.info().name()).toList();
    ErasureStatus erasure = status == null ? null : status.erasure();
    List<ErasureStatus.Holder> holders = erasure == null ? List.of() : erasure.holders();
    registerFlags(impairedNodes, nodeNames.stream(), this::isImpaired);
    registerFlags(
        erasureHolders,
        Stream.concat(nodeNames.stream(), holders.stream().map(ErasureStatus.Holder::nodeName)),
        this::isErasureHolder);
  }

  private static void registerFlags(
      MultiGauge gauge, Stream<String> nodeNames, Predicate<String> isSet) {
    gauge.register(
        nodeNames
            .distinct()
            .<MultiGauge.Row<?>>map(name ->
                MultiGauge.Row.of(Tags.of("node_name", name), () -> isSet.test(name) ? 1 : 0))
            .toList());
  }

  private boolean isErasureHolder(String nodeName) {
    ClusterStatus current = status;
    ErasureStatus erasure = current == null ? null : current.erasure();
    return erasure != null
        && erasure.holders().stream().anyMatch(holder -> holder.nodeName().equals(nodeName));
  }

  private boolean isImpaired(String nodeName) {
    ClusterStatus current = status;
    return current != null
        && current.impairedNodes().stream().anyMatch(node -> node.nodeName().equals(nodeName));
  }

  void setWaiting(boolean waiting) {
    this.waiting = waiting;
  }

  private void registerErasureTime(String name, ToLongFunction<ErasureStatus> getMillis) {
    registerGauge(
        name,
        cluster ->
            cluster.erasure() == null ? 0 : getMillis.applyAsLong(cluster.erasure()) / 1_000);
  }

  private void registerNodeSum(String name, ToLongFunction<NodeStatus> getValue, String... tags) {
    registerGauge(name, cluster -> cluster.nodes().stream().mapToLong(getValue).sum(), tags);
  }

  private void registerGauge(String name, ToLongFunction<ClusterStatus> getValue, String... tags) {
    Gauge.builder(
            "tessera." + name,
            () -> {
              ClusterStatus current = status;
              return current == null ? 0 : getValue.applyAsLong(current);
            })
        .tags(tags)
        .register(meters);
  }
}
