package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.ClusterStatus.Impairment;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds the faults of the nodes whose heartbeats reach the coordinator (journal/health.md). */
final class ImpairedNodes {
  private static final int MAX_NAME_COUNT = 3;
  private static final int MIN_BLOB_COPY_COUNT = 2;

  private final ClusterView view;

  /** Gateways on the same side of a partition share one evaluation. */
  private final Map<Set<Integer>, Boolean> reachabilityByUnreachableIds = new HashMap<>();

  ImpairedNodes(ClusterView view) {
    this.view = view;
  }

  List<ImpairedNode> findNodes() {
    List<ObservedNode> liveNodes = view.getNodes(ObservedNode::isLive);
    Map<Integer, List<String>> suspectingNamesById = new HashMap<>();
    for (ObservedNode node : liveNodes) {
      for (int peerId : node.report().unreachableNodeIds()) {
        suspectingNamesById.computeIfAbsent(peerId, _ -> new ArrayList<>()).add(node.info().name());
      }
    }
    List<ImpairedNode> impairedNodes = new ArrayList<>();
    for (ObservedNode node : liveNodes) {
      List<String> suspectingNames = suspectingNamesById.getOrDefault(node.getId(), List.of());
      List<Impairment> impairments = findImpairments(node);
      if (!suspectingNames.isEmpty() || !impairments.isEmpty()) {
        impairedNodes.add(
            new ImpairedNode(
                node.getId(),
                node.info().name(),
                suspectingNames.size(),
                suspectingNames.stream().limit(MAX_NAME_COUNT).sorted().toList(),
                impairments));
      }
    }
    return impairedNodes;
  }

  private List<Impairment> findImpairments(ObservedNode node) {
    List<Impairment> impairments = new ArrayList<>();
    if (node.report().slowDisk()) {
      impairments.add(Impairment.SLOW_DISK);
    }
    if (node.hasFullDisk()) {
      impairments.add(Impairment.FULL_DISK);
    }
    if (node.report().divergedReplica()) {
      impairments.add(Impairment.DIVERGED_REPLICA);
    }
    if (node.report().unready()) {
      impairments.add(Impairment.NOT_READY);
    }
    if (node.info().role() == Role.GATEWAY
        && !view.getVolumes().isEmpty()
        && !reachabilityByUnreachableIds.computeIfAbsent(
            Set.copyOf(node.report().unreachableNodeIds()), this::isStorageReachable)) {
      impairments.add(Impairment.STORAGE_UNREACHABLE);
    }
    return impairments;
  }

  /** Any replica relays to its group's leader or returns a blob. A new blob needs one volume. */
  private boolean isStorageReachable(Set<Integer> unreachableIds) {
    LongSummaryStatistics replicaCounts =
        view.getMap().volumes().stream()
            .mapToLong(volume -> countReachable(volume.replicas(), unreachableIds))
            .summaryStatistics();
    return replicaCounts.getMin() > 0
        && replicaCounts.getMax() >= MIN_BLOB_COPY_COUNT
        && view.getMap().groups().stream()
            .map(group -> view.findLeaderReport(group.id()))
            .filter(Objects::nonNull)
            .allMatch(leader -> countReachable(leader.voters(), unreachableIds) > 0);
  }

  private long countReachable(List<NodeRef> replicas, Set<Integer> unreachableIds) {
    return replicas.stream()
        .filter(replica -> view.isLive(replica) && !unreachableIds.contains(replica.id()))
        .count();
  }
}
