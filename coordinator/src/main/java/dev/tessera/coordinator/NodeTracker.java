package dev.tessera.coordinator;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus.ClockSkew;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.Heartbeat;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The leader's failure detector. It counts only time during which this leader could have received
 * heartbeats, so a leader that is new, or was paused or cut off, declares no node failed.
 */
final class NodeTracker {
  /** A stopped node is down by the time its peers report it as unreachable. */
  static final long LIVE_TIMEOUT_MILLIS = NodeReport.MIN_FAULT_MILLIS;

  /** How long a gateway or witness stays in the map after its last heartbeat. */
  static final long STATELESS_TIMEOUT_MILLIS = 30_000;

  /** How much older than its successor's a node's last heartbeat is when it counts as replaced. */
  static final long SUPERSEDED_MILLIS = 2_500;

  static final int MAX_NODE_COUNT = 20_000;

  /** The weight of one report in a group's smoothed load: a time constant of 20 heartbeats. */
  private static final double LOAD_SMOOTHING = 0.05;

  private static final long MAX_CLOCK_OFFSET_MILLIS = 2_000;

  /** A single delayed heartbeat looks like a clock that is behind. */
  private static final int MIN_SKEWED_HEARTBEAT_COUNT = 3;

  /** Every range move seals an epoch briefly, so one heartbeat that reports a seal is no outage. */
  private static final long MAX_EPOCH_CHANGE_MILLIS = 2_500;

  private record Received(
      Heartbeat heartbeat, long millis, long clockOffsetMillis, long skewedCount) {}

  private final long replaceAfterMillis;
  private final Map<Integer, Received> heartbeats = new LinkedHashMap<>();
  private final Map<Integer, Double> witnessLoads = new HashMap<>();
  private final Map<Integer, Long> lastOpenMillisByGroupId = new HashMap<>();
  private long observationStartMillis;
  private long lastArrivalMillis;
  private long replacementResumeMillis = Long.MIN_VALUE;
  private boolean replacementSuspended;

  NodeTracker(long replaceAfterMillis, long nowMillis) {
    this.replaceAfterMillis = replaceAfterMillis;
    this.observationStartMillis = nowMillis;
    this.lastArrivalMillis = nowMillis;
  }

  /** Starts every timeout again, after a period in which this leader rejected heartbeats. */
  void restartObservation(long nowMillis) {
    observationStartMillis = nowMillis;
  }

  void recordHeartbeat(Heartbeat heartbeat, ClusterMap map, long nowMillis, long wallClockMillis) {
    NodeInfo node = heartbeat.node();
    Received previous = heartbeats.get(node.ref().id());
    if (previous != null) {
      checkSameNode(previous.heartbeat.node(), node);
    } else if (heartbeats.size() >= MAX_NODE_COUNT) {
      throw new RpcException(
          RpcException.Code.INVALID, "The cluster has its maximum nodeCount=" + MAX_NODE_COUNT);
    } else {
      map.nodes().stream()
          .filter(registered -> registered.ref().id() == node.ref().id())
          .forEach(registered -> checkSameNode(registered, node));
      if (node.role() == NodeInfo.Role.STORAGE || node.role() == NodeInfo.Role.WITNESS) {
        lastArrivalMillis = nowMillis;
      }
    }
    long offsetMillis = heartbeat.wallClockMillis() - wallClockMillis;
    long skewedCount = previous == null ? 1 : previous.skewedCount + 1;
    heartbeats.put(
        node.ref().id(),
        new Received(
            heartbeat,
            nowMillis,
            offsetMillis,
            Math.abs(offsetMillis) > MAX_CLOCK_OFFSET_MILLIS ? skewedCount : 0));
    for (GroupStatus group :
        Objects.requireNonNullElse(heartbeat.report().groups(), List.<GroupStatus>of())) {
      if (group.leading()) {
        if (!group.record().sealed()) {
          lastOpenMillisByGroupId.put(group.groupId(), nowMillis);
        }
        witnessLoads.merge(
            group.groupId(),
            (double) group.readsPerSecond() + group.writesPerSecond(),
            (smoothed, sample) -> smoothed + LOAD_SMOOTHING * (sample - smoothed));
      }
    }
  }

  void removeNode(int nodeId) {
    heartbeats.remove(nodeId);
  }

  /** See {@link CoordinatorRpc#GET_REPORT_AGE}. */
  long getReportAgeMillis(long nowMillis) {
    return heartbeats.values().stream()
        .mapToLong(received -> nowMillis - received.millis)
        .filter(ageMillis -> ageMillis < LIVE_TIMEOUT_MILLIS)
        .max()
        .orElse(0);
  }

  /** Returns when the newest storage node or witness sent its first heartbeat. */
  long getLastArrivalMillis() {
    return lastArrivalMillis;
  }

  /** Returns whether the last view had at least half of the storage nodes down. */
  boolean isReplacementSuspended() {
    return replacementSuspended;
  }

  /** Returns whether a leader has reported an open epoch so recently that a seal is no outage. */
  boolean wasRecentlyOpen(int groupId, long nowMillis) {
    Long openMillis = lastOpenMillisByGroupId.get(groupId);
    return openMillis != null && nowMillis - openMillis < MAX_EPOCH_CHANGE_MILLIS;
  }

  /** Returns how far the median of the nodes' clocks is ahead of this one, or 0 if they agree. */
  long computeClockOffsetMillis() {
    long[] offsets =
        heartbeats.values().stream().mapToLong(Received::clockOffsetMillis).sorted().toArray();
    long medianMillis = offsets.length == 0 ? 0 : offsets[(offsets.length - 1) / 2];
    return Math.abs(medianMillis) > MAX_CLOCK_OFFSET_MILLIS ? medianMillis : 0;
  }

  List<ClockSkew> findClockSkews(ClusterView view) {
    return heartbeats.values().stream()
        .filter(received -> received.skewedCount >= MIN_SKEWED_HEARTBEAT_COUNT)
        .filter(received -> view.isLive(received.heartbeat.node().ref()))
        .map(
            received -> new ClockSkew(received.heartbeat.node().name(), received.clockOffsetMillis))
        .toList();
  }

  ClusterView buildView(ClusterMap map, List<NodeRef> coordinators, long nowMillis) {
    Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
    map.nodes().forEach(node -> nodes.put(node.ref().id(), node));
    Map<String, Long> lastMillisByAddress = new HashMap<>();
    for (Received received : heartbeats.values()) {
      NodeInfo node = received.heartbeat.node();
      nodes.putIfAbsent(node.ref().id(), node);
      lastMillisByAddress.merge(node.ref().address(), received.millis, Math::max);
    }
    List<ObservedNode> observed = new ArrayList<>();
    nodes.values().forEach(node -> observed.add(observeNode(node, lastMillisByAddress, nowMillis)));
    List<NodeRef> lostNodes =
        map.groups().stream().flatMap(group -> group.getLostNodes().stream()).toList();
    observed.replaceAll(node -> failIfLost(node, lostNodes));
    replacementSuspended = isMassOutage(observed);
    if (replacementSuspended) {
      // Nodes return from such an outage one by one, so the last ones get a full timeout again.
      replacementResumeMillis = nowMillis + replaceAfterMillis;
    }
    if (nowMillis < replacementResumeMillis) {
      observed.replaceAll(NodeTracker::suspendReplacement);
    }
    return new ClusterView(map, observed, coordinators, witnessLoads);
  }

  private ObservedNode observeNode(
      NodeInfo registered, Map<String, Long> lastMillisByAddress, long nowMillis) {
    Received received = heartbeats.get(registered.ref().id());
    long silentSinceMillis =
        Math.max(observationStartMillis, received == null ? Long.MIN_VALUE : received.millis);
    long silentMillis = nowMillis - silentSinceMillis;
    boolean stateless =
        registered.role() == NodeInfo.Role.GATEWAY || registered.role() == NodeInfo.Role.WITNESS;
    NodeHealth health;
    if (lastMillisByAddress.getOrDefault(registered.ref().address(), Long.MIN_VALUE)
        >= silentSinceMillis + SUPERSEDED_MILLIS) {
      health = NodeHealth.SUPERSEDED;
    } else if (received != null && nowMillis - received.millis < LIVE_TIMEOUT_MILLIS) {
      health = NodeHealth.LIVE;
    } else if (silentMillis < LIVE_TIMEOUT_MILLIS) {
      health = registered.live() ? NodeHealth.UNKNOWN : NodeHealth.DOWN;
    } else if (silentMillis < (stateless ? STATELESS_TIMEOUT_MILLIS : replaceAfterMillis)) {
      health = NodeHealth.DOWN;
    } else {
      health = NodeHealth.FAILED;
    }
    boolean live = health == NodeHealth.LIVE || health == NodeHealth.UNKNOWN;
    if (received == null) {
      return new ObservedNode(registered.withState(live, registered), health, NodeReport.EMPTY, 0);
    }
    Heartbeat heartbeat = received.heartbeat;
    return new ObservedNode(
        heartbeat.node().withState(live, registered),
        health,
        heartbeat.report(),
        heartbeat.state().version());
  }

  /**
   * Such an outage is far more likely the network's than the disks', and copying cannot help. Nodes
   * of a single zone are replaced, because they may be the former identities of one machine.
   */
  private static boolean isMassOutage(List<ObservedNode> nodes) {
    List<ObservedNode> storage =
        nodes.stream()
            .filter(node -> node.info().role() == NodeInfo.Role.STORAGE)
            .filter(node -> node.health() != NodeHealth.SUPERSEDED && !node.info().draining())
            .toList();
    List<String> downZones =
        storage.stream()
            .filter(node -> !node.info().live())
            .map(node -> node.info().zone())
            .toList();
    return 2 * downZones.size() >= storage.size() && downZones.stream().distinct().count() > 1;
  }

  /** A node that a group restart has declared lost cannot return, so it needs no timeout. */
  private static ObservedNode failIfLost(ObservedNode node, List<NodeRef> lostNodes) {
    return node.health() == NodeHealth.DOWN && lostNodes.contains(node.info().ref())
        ? new ObservedNode(node.info(), NodeHealth.FAILED, node.report(), node.stateVersion())
        : node;
  }

  private static ObservedNode suspendReplacement(ObservedNode node) {
    return node.health() == NodeHealth.FAILED
            && node.info().role() == NodeInfo.Role.STORAGE
            && !node.info().draining()
        ? new ObservedNode(node.info(), NodeHealth.DOWN, node.report(), node.stateVersion())
        : node;
  }

  private static void checkSameNode(NodeInfo known, NodeInfo node) {
    if (!known.ref().equals(node.ref()) || known.role() != node.role()) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "nodeId=%d is registered with role=%s at address=%s. Restart it with that address, or with an empty data directory"
              .formatted(node.ref().id(), known.role(), known.ref().address()));
    }
  }
}
