package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Storage nodes that follow a map, one step at a time: a group changes one voter, and a new volume
 * replica copies its data if a live member has it.
 */
public final class StorageModel {
  static final long CAPACITY_BYTES = 100_000_000_000_000L;

  public final Set<Integer> sealedGroupIds = new HashSet<>();
  public final Set<Integer> leaderlessGroupIds = new HashSet<>();
  public final Set<Integer> laggingNodeIds = new HashSet<>();
  public final Map<Integer, List<NodeRef>> fenceSets = new HashMap<>();
  public final Map<Integer, VolumeReport> handoverReports = new HashMap<>();
  public final Map<Integer, Integer> readRatesByGroupId = new HashMap<>();
  public boolean keepsVoters;
  final Set<Integer> groupIdsWithoutRanges = new HashSet<>();

  /** These nodes take no part in a group of which they and a failed node are initial voters. */
  final Set<Integer> unverifiedNodeIds = new HashSet<>();

  long term = 1;
  final Map<Integer, Long> volumeBytes = new HashMap<>();
  final Map<Integer, Set<Integer>> holders = new HashMap<>();
  final Map<Integer, List<NodeRef>> voters = new HashMap<>();
  final Map<Integer, List<Integer>> lostGroupIdsByNodeId = new HashMap<>();
  final Map<Integer, ClusterMap> savedMapsByNodeId = new HashMap<>();
  final Map<Integer, LostHistory> lostHistoriesByNodeId = new HashMap<>();
  final Map<Integer, Integer> witnessIds = new HashMap<>();
  final Map<Integer, Long> capacities = new HashMap<>();
  final Map<Integer, Long> freeBytes = new HashMap<>();
  final Set<Integer> metadataOnlyNodeIds = new HashSet<>();
  final Set<Integer> blobOnlyNodeIds = new HashSet<>();
  final Map<Integer, Long> metadataFreeBytes = new HashMap<>();
  private final Map<Integer, List<GroupStatus>> groupReports = new HashMap<>();
  private final Map<Integer, List<VolumeReport>> volumeReports = new HashMap<>();

  /** Reports the current state under {@code map}, then makes one step toward it. */
  public void followMap(ClusterMap map, Predicate<Integer> isLive) {
    groupReports.clear();
    volumeReports.clear();
    map.nodes().stream()
        .map(node -> node.ref().id())
        .filter(isLive)
        .forEach(nodeId -> saveMap(nodeId, map));
    map.groups().forEach(group -> followGroup(group, isLive));
    map.volumes().forEach(volume -> followVolume(volume, isLive));
  }

  public NodeReport getReport(int nodeId) {
    List<VolumeReport> volumes = new ArrayList<>(volumeReports.getOrDefault(nodeId, List.of()));
    if (handoverReports.containsKey(nodeId)) {
      volumes.add(handoverReports.get(nodeId));
    }
    long usedBytes = volumes.stream().mapToLong(VolumeReport::liveBytes).sum();
    long capacityBytes = capacities.getOrDefault(nodeId, CAPACITY_BYTES);
    return new NodeReport(
        blobOnlyNodeIds.contains(nodeId) ? null : groupReports.getOrDefault(nodeId, List.of()),
        metadataOnlyNodeIds.contains(nodeId)
            ? null
            : new BlobReport(
                capacityBytes,
                freeBytes.getOrDefault(nodeId, Math.max(0, capacityBytes - usedBytes)),
                usedBytes,
                0,
                0,
                volumes),
        List.of(),
        false,
        false,
        false,
        lostGroupIdsByNodeId.getOrDefault(nodeId, List.of()),
        new NodeReport.MetadataDisk(
            CAPACITY_BYTES, metadataFreeBytes.getOrDefault(nodeId, CAPACITY_BYTES)),
        lostHistoriesByNodeId.get(nodeId),
        null,
        null);
  }

  private void saveMap(int nodeId, ClusterMap map) {
    ClusterMap saved = savedMapsByNodeId.put(nodeId, map);
    if (saved != null && map.followsResume()) {
      LostHistory lost =
          LostHistory.findLostGroups(saved.version(), listGroupIds(saved), listGroupIds(map));
      if (lost != null) {
        lostHistoriesByNodeId.put(nodeId, lost);
      }
    }
  }

  private static List<Integer> listGroupIds(ClusterMap map) {
    return map.groups().stream().map(GroupPlacement::id).toList();
  }

  private void followGroup(GroupPlacement group, Predicate<Integer> isLive) {
    List<NodeRef> current =
        voters.computeIfAbsent(group.id(), _ -> new ArrayList<>(group.initialVoters()));
    List<NodeRef> initial = group.initialVoters();
    boolean lacksInitialVoter = !initial.stream().map(NodeRef::id).allMatch(isLive);
    List<NodeRef> live =
        current.stream()
            .filter(voter -> isLive.test(voter.id()))
            .filter(voter ->
                !(lacksInitialVoter
                    && initial.contains(voter)
                    && unverifiedNodeIds.contains(voter.id())))
            .toList();
    if (2 * live.size() <= current.size()) {
      return;
    }
    WitnessIdentity witness =
        new WitnessIdentity(new NodeRef(witnessIds.getOrDefault(group.id(), 0), ""), 0);
    EpochRecord record =
        new EpochRecord(
            1,
            sealedGroupIds.contains(group.id()),
            term,
            live.getFirst(),
            group.initialRanges().stream()
                .filter(_ -> !groupIdsWithoutRanges.contains(group.id()))
                .map(range -> new OwnedRange(range, 0))
                .toList(),
            witness,
            fenceSets.getOrDefault(group.id(), List.copyOf(current)));
    for (NodeRef replica : live) {
      groupReports
          .computeIfAbsent(replica.id(), _ -> new ArrayList<>())
          .add(
              new GroupStatus(
                  group.id(),
                  record,
                  0,
                  0,
                  replica.equals(record.leader()) && !leaderlessGroupIds.contains(group.id()),
                  !laggingNodeIds.contains(replica.id()),
                  List.copyOf(current),
                  false,
                  0,
                  0,
                  readRatesByGroupId.getOrDefault(group.id(), 0)));
    }
    if (keepsVoters) {
      return;
    }
    if (current.containsAll(group.replicas())) {
      current.retainAll(group.replicas());
    } else {
      group.replicas().stream()
          .filter(replica -> !current.contains(replica) && isLive.test(replica.id()))
          .findFirst()
          .ifPresent(current::add);
    }
  }

  private void followVolume(Volume volume, Predicate<Integer> isLive) {
    List<Integer> memberIds = volume.replicas().stream().map(NodeRef::id).toList();
    Set<Integer> complete = holders.computeIfAbsent(volume.id(), _ -> new HashSet<>(memberIds));
    complete.retainAll(memberIds);
    boolean hasSource = complete.stream().anyMatch(isLive);
    for (int nodeId : memberIds.stream().filter(isLive).toList()) {
      boolean holder = complete.contains(nodeId);
      List<Integer> unsyncedPeers =
          memberIds.stream()
              .filter(peer -> peer != nodeId && (!holder || !isLive.test(peer)))
              .toList();
      long bytes = holder ? volumeBytes.getOrDefault(volume.id(), 0L) : 0;
      volumeReports
          .computeIfAbsent(nodeId, _ -> new ArrayList<>())
          .add(
              new VolumeReport(
                  volume.id(), volume.membershipVersion(), bytes, unsyncedPeers, 0, 0));
      if (hasSource) {
        complete.add(nodeId);
      }
    }
  }
}
