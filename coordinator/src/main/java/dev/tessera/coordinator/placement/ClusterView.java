package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The input of every placement decision: the map, and what the nodes report about it. */
public final class ClusterView {
  /** The replicas of each group and volume, and so the zones that a cluster needs. */
  static final int REPLICA_COUNT = 3;

  private final ClusterMap map;
  private final List<NodeRef> coordinators;
  private final Map<Integer, Double> witnessLoads;
  private final Map<Integer, ObservedNode> nodes = new LinkedHashMap<>();
  private final Map<Integer, GroupStatus> leaderReports = new HashMap<>();
  private final List<VolumeView> volumes = new ArrayList<>();

  /**
   * Indexes the reports, in time proportional to the number of replicas.
   *
   * @param observedNodes every node of {@code map}, and those that wait for registration
   * @param coordinators the voters of the coordinator group
   * @param witnessLoads smoothed witness requests per second, by group ID
   */
  public ClusterView(
      ClusterMap map,
      List<ObservedNode> observedNodes,
      List<NodeRef> coordinators,
      Map<Integer, Double> witnessLoads) {
    this.map = map;
    this.coordinators = coordinators;
    this.witnessLoads = witnessLoads;
    observedNodes.forEach(node -> nodes.put(node.getId(), node));
    Map<Integer, VolumeView> volumesById = HashMap.newHashMap(map.volumes().size());
    for (Volume volume : map.volumes()) {
      VolumeView view = new VolumeView(volume, getNodes(volume.replicas()));
      volumes.add(view);
      volumesById.put(volume.id(), view);
    }
    for (ObservedNode node : observedNodes) {
      for (BlobReport.VolumeReport report : node.getVolumeReports()) {
        VolumeView view = volumesById.get(report.volumeId());
        if (view != null) {
          view.addReport(node, report);
        }
      }
      for (GroupStatus status : node.getGroupReports()) {
        if (node.isLive() && status.leading()) {
          leaderReports.merge(
              status.groupId(),
              status,
              (first, second) ->
                  first.record().epoch() >= second.record().epoch() ? first : second);
        }
      }
    }
  }

  /** Returns this view with {@code changedNodes} in place of the nodes with their IDs. */
  ClusterView withNodes(List<NodeInfo> changedNodes) {
    Map<Integer, ObservedNode> changed = new LinkedHashMap<>(nodes);
    for (NodeInfo info : changedNodes) {
      changed.computeIfPresent(
          info.ref().id(),
          (_, node) -> new ObservedNode(info, node.health(), node.report(), node.stateVersion()));
    }
    return new ClusterView(map, List.copyOf(changed.values()), coordinators, witnessLoads);
  }

  public ClusterMap getMap() {
    return map;
  }

  public List<NodeRef> getCoordinators() {
    return coordinators;
  }

  public Collection<ObservedNode> getNodes() {
    return nodes.values();
  }

  public List<ObservedNode> getNodes(Predicate<ObservedNode> filter) {
    return nodes.values().stream().filter(filter).toList();
  }

  List<ObservedNode> getNodes(List<NodeRef> refs) {
    List<ObservedNode> result = new ArrayList<>(refs.size());
    for (NodeRef ref : refs) {
      result.add(requireNonNull(nodes.get(ref.id()), "The map names an unregistered node"));
    }
    return result;
  }

  public @Nullable ObservedNode findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public boolean isLive(NodeRef ref) {
    ObservedNode node = nodes.get(ref.id());
    return node != null && node.isLive();
  }

  /** Returns whether one of {@code replicas} reports that it cannot reach another live one. */
  boolean hasPartition(List<NodeRef> replicas) {
    List<ObservedNode> liveNodes = getNodes(replicas.stream().filter(this::isLive).toList());
    return liveNodes.stream()
        .map(node -> node.report().unreachableNodeIds())
        .anyMatch(ids ->
            !ids.isEmpty() && liveNodes.stream().anyMatch(peer -> ids.contains(peer.getId())));
  }

  /**
   * Returns whether {@code replicas} span too few zones, which a node's change of zone can cause.
   */
  boolean lacksZones(List<NodeRef> replicas) {
    return replicas.stream()
            .map(replica -> nodes.get(replica.id()))
            .filter(Objects::nonNull)
            .map(node -> node.info().zone())
            .distinct()
            .count()
        < REPLICA_COUNT;
  }

  /**
   * Returns whether every node that is believed to be running has reported to this leader, and no
   * emptied storage node still counts as live under its former ID.
   */
  public boolean isComplete() {
    List<String> hostAddresses =
        getNodes(ObservedNode::acceptsGroups).stream()
            .map(node -> node.info().ref().address())
            .toList();
    return nodes.values().stream().noneMatch(node -> node.health() == NodeHealth.UNKNOWN)
        && hostAddresses.stream().distinct().count() == hostAddresses.size();
  }

  /** Returns the report of the group's live leader. */
  public @Nullable GroupStatus findLeaderReport(int groupId) {
    return leaderReports.get(groupId);
  }

  double getWitnessLoad(int groupId) {
    return witnessLoads.getOrDefault(groupId, 0.0);
  }

  /**
   * Returns by how much the highest reported volume ID exceeds the last one of a resumed map. The
   * lost state had those volumes, and objects may reference them.
   */
  int countLostVolumes() {
    if (!map.followsResume() || map.volumes().isEmpty()) {
      return 0;
    }
    int maxReportedId =
        nodes.values().stream()
            .flatMap(node -> node.getVolumeReports().stream())
            .mapToInt(BlobReport.VolumeReport::volumeId)
            .max()
            .orElse(0);
    return Math.max(0, maxReportedId - map.volumes().getLast().id());
  }

  List<VolumeView> getVolumes() {
    return volumes;
  }
}
