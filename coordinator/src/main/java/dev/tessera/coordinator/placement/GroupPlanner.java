package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.NodeReport.MetadataDisk;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Creates metadata groups in {@link Cells}, and chooses their replicas and preferred leaders. */
final class GroupPlanner {
  /** Every gateway and group leader knows every group, so their number is limited. */
  static final int MAX_GROUP_COUNT = 256;

  /** The groups that one node copies, as source or destination, at a time. */
  static final int MAX_CHANGES_PER_NODE = 2;

  /** The usual size of a busy replica's Raft log. */
  private static final long TYPICAL_RAFT_LOG_BYTES = 256L << 20;

  /** After a resume, the ID of a new group exceeds the last one by a random gap below this. */
  private static final int MAX_RESUMED_ID_GAP = 1 << 16;

  private final ClusterView view;
  private final boolean hasLostRange;
  private final RandomGenerator random;
  private final List<ObservedNode> hosts;
  private final NodePool pool;
  private final TreeMap<Integer, GroupPlacement> groups = new TreeMap<>();
  private final Map<Integer, Integer> changeCounts = new HashMap<>();
  private final Map<Integer, Integer> leaderCounts = new HashMap<>();

  GroupPlanner(ClusterView view, boolean hasLostRange, RandomGenerator random) {
    this.hasLostRange = hasLostRange;
    this.view = view;
    this.random = random;
    this.hosts = view.getNodes(ObservedNode::acceptsGroups);
    Map<Integer, Double> replicaCounts = new HashMap<>();
    for (GroupPlacement group : view.getMap().groups()) {
      groups.put(group.id(), group);
      group.replicas().forEach(replica -> replicaCounts.merge(replica.id(), 1.0, Double::sum));
      leaderCounts.merge(group.replicas().getFirst().id(), 1, Integer::sum);
      GroupStatus status = view.findLeaderReport(group.id());
      if (status != null && !isConverged(group)) {
        countChange(group.replicas());
      }
    }
    this.pool = new NodePool(hosts, replicaCounts, random);
  }

  /** Returns the placement of every group, changed or not. */
  List<GroupPlacement> planGroups(int groupsPerReplicaSet) {
    List.copyOf(groups.values()).forEach(this::replaceLeavingReplica);
    if (view.isComplete()) {
      List.copyOf(groups.values()).forEach(this::replaceFullReplica);
      Cells cells = new Cells(hosts, groups.values());
      int slotCount = groupsPerReplicaSet * cells.listCells().size();
      int targetCount = computeTargetCount(slotCount);
      createGroups(targetCount > slotCount ? selectExtraGroupCells(cells) : cells, targetCount);
      // A node outside the cells must take its share too, and one that is down keeps its cell.
      if (cells.containsAllHosts() && groups.values().stream().allMatch(this::isOnHosts)) {
        cells.assignGroups(groups.values()).forEach(this::moveReplicaToCell);
      } else {
        pool.listOverloaded().forEach(this::moveReplicaFrom);
      }
      List.copyOf(groups.values()).forEach(this::balanceLeader);
    }
    return List.copyOf(groups.values());
  }

  /**
   * Returns more than the current number of groups while a lost group can be reopened, even if the
   * cells have fewer slots, as after a decommission. {@link #createGroups} then reopens it, or adds
   * a group beyond an ID gap, which keeps it closed permanently.
   */
  private int computeTargetCount(int slotCount) {
    boolean hasLostGroups =
        slotCount > 0
            && !groups.isEmpty()
            && view.getMap().followsResume()
            && !findLostGroupHolders().isEmpty();
    return Math.min(MAX_GROUP_COUNT, Math.max(slotCount, hasLostGroups ? groups.size() + 1 : 0));
  }

  /**
   * Returns the cells of the hosts without a lost replica, or {@code allCells} if they form none.
   * Such a replica can keep its disk unverified, which then waits for all voters of a new group.
   */
  private Cells selectExtraGroupCells(Cells allCells) {
    List<ObservedNode> preferredHosts =
        hosts.stream().filter(host -> host.report().lostGroupIds().isEmpty()).toList();
    Cells cells = new Cells(preferredHosts, groups.values());
    return cells.listCells().isEmpty() ? allCells : cells;
  }

  private void createGroups(Cells cells, int targetCount) {
    boolean initial = groups.isEmpty();
    int idGap = 0;
    if (groups.size() < targetCount && view.getMap().followsResume()) {
      List<KeyRange> unownedRanges = UnownedRanges.listRanges(view);
      // A lost ID reopens the lost group's replicas, whose ranges may have another owner by now.
      // Only they have the objects of a range without an owner.
      if (unownedRanges == null || !unownedRanges.isEmpty()) {
        if (hasLostRange) {
          reopenLostGroups();
        }
        return;
      }
      // Earlier resumes drew other gaps.
      idGap = random.nextInt(MAX_GROUP_COUNT, MAX_RESUMED_ID_GAP);
    }
    int id = groups.isEmpty() ? 0 : groups.lastKey() + idGap;
    while (groups.size() < targetCount) {
      List<NodeRef> replicas =
          new ArrayList<>(
              Collections.min(cells.listCells(), Comparator.comparingDouble(this::countReplicas)));
      replicas.forEach(replica -> pool.addLoad(replica.id(), 1));
      replicas.sort(Comparator.comparingInt(this::getLeaderCount));
      leaderCounts.merge(replicas.getFirst().id(), 1, Integer::sum);
      id++;
      List<KeyRange> ranges = initial ? List.of(getInitialRange(id - 1, targetCount)) : List.of();
      groups.put(id, new GroupPlacement(id, replicas, ranges, replicas, 0));
    }
  }

  /** Returns the live nodes with a replica of each lost group that no ID gap excludes. */
  private NavigableMap<Integer, List<ObservedNode>> findLostGroupHolders() {
    NavigableMap<Integer, List<ObservedNode>> holdersById = new TreeMap<>();
    for (ObservedNode node : view.getNodes(ObservedNode::isLive)) {
      for (int groupId : node.report().lostGroupIds()) {
        // A gap in the IDs shows that every range had an owner without the lost groups before it.
        if (!groups.containsKey(groupId) && groupId > groups.lastKey() - MAX_GROUP_COUNT) {
          holdersById.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(node);
        }
      }
    }
    return holdersById;
  }

  /** Adds the lost groups of which live nodes have a replica, with those nodes as the voters. */
  private void reopenLostGroups() {
    NavigableMap<Integer, List<ObservedNode>> holdersById = findLostGroupHolders();
    // Groups on both sides of a gap may be from two resumes, and then own the same ranges.
    if (holdersById.isEmpty()
        || holdersById.lastKey() - holdersById.firstKey() >= MAX_GROUP_COUNT) {
      return;
    }
    holdersById.keySet().removeIf(this::isSuperseded);
    holdersById.forEach((groupId, holders) -> {
      List<NodeRef> replicas = NodePool.toRefs(pool.completeReplicaSet(holders));
      if (groups.size() < MAX_GROUP_COUNT && replicas.size() == ClusterView.REPLICA_COUNT) {
        // Any other first voter would create a second Raft group with this ID.
        groups.put(
            groupId, new GroupPlacement(groupId, NodePool.toRefs(holders), List.of(), replicas, 0));
        leaderCounts.merge(replicas.getFirst().id(), 1, Integer::sum);
      }
    });
  }

  /**
   * Returns whether the latest lost history lacked {@code groupId}, and has a group beyond a gap
   * that is still missing. That group was created while every range had another owner.
   */
  private boolean isSuperseded(int groupId) {
    List<Integer> latestIds =
        view.getNodes(ObservedNode::isLive).stream()
            .map(node -> node.report().lostHistory())
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(LostHistory::version))
            .map(LostHistory::groupIds)
            .orElse(List.of());
    return !latestIds.contains(groupId)
        && latestIds.stream()
            .anyMatch(id -> !groups.containsKey(id) && Math.abs(id - groupId) >= MAX_GROUP_COUNT);
  }

  private double countReplicas(List<NodeRef> cell) {
    return view.getNodes(cell).stream().mapToDouble(pool::getLoad).sum();
  }

  private boolean isOnHosts(GroupPlacement group) {
    return view.getNodes(group.replicas()).stream().allMatch(ObservedNode::acceptsGroups);
  }

  private static KeyRange getInitialRange(int index, int count) {
    long bucketIdsPerGroup = Long.MAX_VALUE / count;
    return new KeyRange(
        index == 0 ? ObjectKey.MIN : ObjectKey.of(bucketIdsPerGroup * index, ""),
        index == count - 1 ? ObjectKey.MAX : ObjectKey.of(bucketIdsPerGroup * (index + 1), ""));
  }

  private void replaceLeavingReplica(GroupPlacement group) {
    List<ObservedNode> replicas = view.getNodes(group.replicas());
    for (ObservedNode outgoing : replicas) {
      List<ObservedNode> others = NodePool.copyWithout(replicas, outgoing);
      if ((!outgoing.isLeaving() && NodePool.isInOtherZone(outgoing, others))
          || !canReplace(group, outgoing, others)) {
        continue;
      }
      ObservedNode incoming =
          pool.findLeastLoaded(node -> canJoin(node, outgoing, others) && hasRoom(node, group));
      if (incoming == null) {
        // A node that takes no more blobs may have room for metadata. If not, its copy waits.
        incoming = pool.findLeastLoaded(node -> canJoin(node, outgoing, others));
      }
      if (incoming != null) {
        replaceReplica(group, outgoing, incoming);
        return;
      }
    }
  }

  /** A group refuses writes while the disk of any of its replicas is full. */
  private void replaceFullReplica(GroupPlacement group) {
    List<ObservedNode> replicas = view.getNodes(group.replicas());
    for (ObservedNode outgoing : replicas) {
      List<ObservedNode> others = NodePool.copyWithout(replicas, outgoing);
      if (outgoing.isLive() && outgoing.hasFullDisk() && canReplace(group, outgoing, others)) {
        ObservedNode incoming =
            pool.findLeastLoaded(node -> canJoin(node, outgoing, others) && hasRoom(node, group));
        if (incoming != null) {
          replaceReplica(group, outgoing, incoming);
          return;
        }
      }
    }
  }

  private boolean canReplace(
      GroupPlacement group, ObservedNode outgoing, List<ObservedNode> others) {
    GroupStatus status = view.findLeaderReport(group.id());
    if (status == null || !others.stream().allMatch(ObservedNode::isLive)) {
      return false;
    }
    // Before the last change has finished, only its own destination may be exchanged.
    return isConverged(group)
        ? hasChangeCapacity(others)
        : status.voters().containsAll(NodePool.toRefs(others))
            && !status.voters().contains(outgoing.info().ref());
  }

  private void moveReplicaToCell(int groupId, List<NodeRef> cell) {
    GroupPlacement group = requireNonNull(groups.get(groupId));
    List<ObservedNode> replicas = view.getNodes(group.replicas());
    if (!isConverged(group) || !hasChangeCapacity(replicas)) {
      return;
    }
    for (ObservedNode outgoing : replicas) {
      for (ObservedNode incoming : view.getNodes(cell)) {
        if (!cell.contains(outgoing.info().ref())
            && hasRoomForBalancing(incoming, group)
            && canJoin(incoming, outgoing, NodePool.copyWithout(replicas, outgoing))) {
          replaceReplica(group, outgoing, incoming);
          return;
        }
      }
    }
  }

  private void moveReplicaFrom(ObservedNode source) {
    for (GroupPlacement group : groups.values()) {
      if (!group.replicas().contains(source.info().ref()) || !isConverged(group)) {
        continue;
      }
      List<ObservedNode> replicas = view.getNodes(group.replicas());
      if (replicas.stream().allMatch(ObservedNode::isAvailable) && hasChangeCapacity(replicas)) {
        List<ObservedNode> others = NodePool.copyWithout(replicas, source);
        ObservedNode incoming =
            pool.findMoveTarget(
                source,
                1,
                node -> canJoin(node, source, others) && hasRoomForBalancing(node, group));
        if (incoming != null) {
          replaceReplica(group, source, incoming);
          return;
        }
      }
    }
  }

  private void balanceLeader(GroupPlacement group) {
    if (!isConverged(group)) {
      return;
    }
    NodeRef current = group.replicas().getFirst();
    List<ObservedNode> nodes = view.getNodes(group.replicas());
    boolean isLeaderSlow = nodes.getFirst().info().slow();
    nodes.stream()
        .filter(node -> node.isAvailable() && !node.info().slow())
        .min(
            Comparator.comparingInt((ObservedNode node) -> getLeaderCount(node.info().ref()))
                .thenComparingInt(node -> -node.getIdleCorePercent()))
        .map(node -> node.info().ref())
        .filter(leader -> isLeaderSlow || getLeaderCount(leader) + 1 < getLeaderCount(current))
        .ifPresent(leader -> {
          List<NodeRef> replicas = new ArrayList<>(group.replicas());
          Collections.swap(replicas, 0, replicas.indexOf(leader));
          setReplicas(group, replicas);
        });
  }

  private boolean canJoin(ObservedNode node, ObservedNode outgoing, List<ObservedNode> others) {
    return node.getId() != outgoing.getId()
        && NodePool.isInOtherZone(node, others)
        && hasChangeCapacity(List.of(node));
  }

  /** Returns whether all copies that {@code node} may make at a time would leave its reserve. */
  private boolean hasRoom(ObservedNode node, GroupPlacement group) {
    return hasRoom(node, group, /* maxLogBytes= */ 0);
  }

  /**
   * Also counts the logs, which would otherwise fill the node, so that the replicas leave again.
   */
  private boolean hasRoomForBalancing(ObservedNode node, GroupPlacement group) {
    return hasRoom(node, group, MAX_CHANGES_PER_NODE * TYPICAL_RAFT_LOG_BYTES);
  }

  private boolean hasRoom(ObservedNode node, GroupPlacement group, long maxLogBytes) {
    GroupStatus status = view.findLeaderReport(group.id());
    long copyBytes = MAX_CHANGES_PER_NODE * (status == null ? 0 : status.sizeBytes());
    BlobReport blobs = node.report().blobs();
    MetadataDisk disk = node.report().metadataDisk();
    return (blobs == null
            || subtractLogBytes(blobs.freeBytes(), blobs.capacityBytes(), maxLogBytes) > copyBytes)
        && (disk == null
            || subtractLogBytes(disk.freeBytes(), disk.capacityBytes(), maxLogBytes) > copyBytes);
  }

  private static long subtractLogBytes(long freeBytes, long capacityBytes, long maxLogBytes) {
    return freeBytes - Math.min(maxLogBytes, capacityBytes / 4);
  }

  private void replaceReplica(GroupPlacement group, ObservedNode outgoing, ObservedNode incoming) {
    List<NodeRef> replicas = new ArrayList<>(group.replicas());
    replicas.set(replicas.indexOf(outgoing.info().ref()), incoming.info().ref());
    pool.addLoad(outgoing.getId(), -1);
    pool.addLoad(incoming.getId(), 1);
    countChange(replicas);
    setReplicas(group, replicas);
  }

  private void setReplicas(GroupPlacement group, List<NodeRef> replicas) {
    leaderCounts.merge(group.replicas().getFirst().id(), -1, Integer::sum);
    leaderCounts.merge(replicas.getFirst().id(), 1, Integer::sum);
    groups.put(group.id(), group.withReplicas(replicas));
  }

  private boolean isConverged(GroupPlacement group) {
    GroupStatus status = view.findLeaderReport(group.id());
    return status != null
        && Set.copyOf(status.voters()).equals(Set.copyOf(group.replicas()))
        && group.replicas().containsAll(status.record().fenceSet());
  }

  private boolean hasChangeCapacity(List<ObservedNode> nodes) {
    return nodes.stream()
        .allMatch(node -> changeCounts.getOrDefault(node.getId(), 0) < MAX_CHANGES_PER_NODE);
  }

  private void countChange(List<NodeRef> replicas) {
    replicas.forEach(replica -> changeCounts.merge(replica.id(), 1, Integer::sum));
  }

  private int getLeaderCount(NodeRef node) {
    return leaderCounts.getOrDefault(node.id(), 0);
  }
}
