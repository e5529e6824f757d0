package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Creates, repairs and moves volumes. A membership change first adds the new replica, and drops the
 * old one only when the new one has reported a complete copy.
 */
final class VolumePlanner {
  /** Writable volumes for every three nodes. More of them give finer balancing. */
  static final int WRITABLE_VOLUMES_PER_REPLICA_SET = 12;

  /** A volume of this size takes no more blobs until it has shrunk by half. */
  static final long MAX_VOLUME_BYTES = 500_000_000_000L;

  /** The volumes that one node copies, as source or destination, at a time. */
  static final int MAX_COPIES_PER_NODE = 4;

  /** Balancing leaves capacity for a repair. */
  private static final int MAX_BALANCING_COPIES_PER_NODE = MAX_COPIES_PER_NODE - 1;

  /** What an empty volume weighs, so that an empty cluster is balanced by volume count. */
  private static final long EMPTY_VOLUME_BYTES = 256 * 1024;

  /**
   * A volume below this fraction of its node's mean stays. Moving it would hardly change the data
   * balance, but would concentrate future writes on the emptiest node.
   */
  private static final double MIN_MOVE_FRACTION = 0.5;

  /**
   * A smaller difference between two nodes, as a fraction of their capacity, is the noise of
   * writes. It causes a move only if that also evens out the volume counts, which writes do not
   * change.
   */
  private static final double MIN_UTILIZATION_GAP = 0.01;

  /** Bounds the size of one Raft entry. */
  private static final int MAX_NEW_VOLUMES = 2_000;

  /** Bounds the search for a move when zones or sizes allow none. */
  private static final int MAX_BALANCING_SOURCES = 100;

  private final ClusterView view;
  private final RandomGenerator random;
  private final List<ObservedNode> hosts;
  private final NodePool pool;
  private final NodePool volumeCounts;
  private final Map<Integer, Integer> copyCounts = new HashMap<>();
  private final Map<Integer, Long> incomingBytes = new HashMap<>();
  private final Map<Integer, Volume> changed = new TreeMap<>();
  private final CellVolumes cellVolumes;
  private boolean copyingData;

  VolumePlanner(ClusterView view, List<GroupPlacement> groups, RandomGenerator random) {
    this.view = view;
    this.random = random;
    this.hosts = view.getNodes(ObservedNode::acceptsVolumes);
    this.cellVolumes = new CellVolumes(view, groups, VolumePlanner::offersSpace);
    Map<Integer, Double> loads = new HashMap<>();
    Map<Integer, Double> counts = new HashMap<>();
    for (VolumeView volume : view.getVolumes()) {
      volume.getTarget().forEach(node -> loads.merge(node.getId(), getWeight(volume), Double::sum));
      volume.getTarget().forEach(node -> counts.merge(node.getId(), 1.0, Double::sum));
      // A move that waits for a lost blob, a reference check or space must not delay others.
      if (volume.hasOutgoing() && volume.isCopying() && volume.getLostBlobCount() == 0) {
        countCopy(volume, volume.getMembers());
      }
    }
    // Full nodes are in the pool as sources; canReceive keeps them from being destinations.
    List<ObservedNode> nodes =
        view.getNodes(node -> node.isAvailable() && node.report().blobs() != null);
    this.pool = new NodePool(nodes, loads, ObservedNode::getCapacityBytes, random);
    this.volumeCounts = new NodePool(nodes, counts, ObservedNode::getCapacityBytes, random);
  }

  /** Returns the volumes that are new or changed. */
  List<Volume> planVolumes() {
    if (!view.isComplete()) {
      return List.of();
    }
    view.getVolumes().forEach(this::readmitLostStores);
    view.getVolumes().stream()
        .filter(volume -> !changed.containsKey(volume.getVolume().id()))
        .filter(volume -> selectKeptReplicas(volume).size() < ClusterView.REPLICA_COUNT)
        .sorted(Comparator.comparingLong(VolumePlanner::countLiveMembers))
        .forEach(this::replaceLeavingReplicas);
    view.getVolumes().forEach(this::finishChange);
    // Data moves to new nodes first, and new volumes then even out the counts. In the other
    // order, the old nodes would end with few writable volumes and the new ones with many.
    balanceVolumes(volume -> volume.getLiveBytes() >= EMPTY_VOLUME_BYTES);
    if (!createVolumes()) {
      balanceVolumes(volume -> volume.getLiveBytes() < EMPTY_VOLUME_BYTES);
    }
    ensureWritableVolume();
    return List.copyOf(changed.values());
  }

  /**
   * Makes each member that has lost its store incoming, so that its empty one counts as no copy.
   */
  private void readmitLostStores(VolumeView state) {
    Volume volume = state.getVolume();
    List<Integer> nodeIds =
        state.getMembers().stream()
            .filter(node -> state.findFault(node) == StoreFault.LOST && canRestoreCopy(state, node))
            .map(ObservedNode::getId)
            .toList();
    if (!nodeIds.isEmpty()) {
      List<Integer> addedIds =
          nodeIds.stream().filter(id -> !volume.incomingIds().contains(id)).toList();
      putVolume(
          new Volume(
              volume.id(),
              volume.membershipVersion() + 1,
              volume.replicas(),
              /* writable= */ false,
              Stream.concat(volume.incomingIds().stream(), addedIds.stream()).toList(),
              Stream.concat(volume.lostStoreIds().stream(), addedIds.stream()).toList()));
    }
  }

  /** A volume that cannot get its third copy back stays writable, with two copies. */
  private boolean canRestoreCopy(VolumeView volume, ObservedNode node) {
    List<ObservedNode> others = NodePool.copyWithout(volume.getTarget(), node);
    return volume.hasOutgoing()
        || hosts.stream().anyMatch(host -> NodePool.isInOtherZone(host, others));
  }

  /** Creates one volume if all that offer space are read-only until their repair or move ends. */
  private void ensureWritableVolume() {
    int lastId = getLastVolumeId();
    if (NodePool.countReplicaSets(hosts) > 0
        && !changed.containsKey(lastId + 1)
        && view.getVolumes().stream().noneMatch(this::acceptsWrites)) {
      NodePool candidates =
          new NodePool(hosts, new HashMap<>(), ObservedNode::getCapacityBytes, random);
      putVolume(createVolume(lastId + 1, NodePool.toRefs(candidates.takeReplicaSet())));
    }
  }

  /** Returns whether the volume takes blobs once this plan is applied. */
  private boolean acceptsWrites(VolumeView state) {
    return changed.getOrDefault(state.getVolume().id(), state.getVolume()).writable()
        && offersSpace(state)
        && state.getTarget().stream().filter(ObservedNode::isLive).count() >= 2;
  }

  private static long countLiveMembers(VolumeView volume) {
    return volume.getMembers().stream().filter(ObservedNode::isLive).count();
  }

  private static List<ObservedNode> selectKeptReplicas(VolumeView volume) {
    List<ObservedNode> kept = new ArrayList<>(ClusterView.REPLICA_COUNT);
    for (ObservedNode node : volume.getTarget()) {
      if (!node.isLeaving()
          && volume.findFault(node) != StoreFault.UNPLACED
          && !volume.isFullDestination(node)
          && !volume.isFullAndIncomplete(node)
          && NodePool.isInOtherZone(node, kept)) {
        kept.add(node);
      }
    }
    return kept;
  }

  private void replaceLeavingReplicas(VolumeView volume) {
    if (volume.awaitsAnyMember()
        || (!volume.hasOutgoing() && !hasCopyCapacity(volume.getMembers(), MAX_COPIES_PER_NODE))) {
      return;
    }
    List<ObservedNode> target = selectKeptReplicas(volume);
    int keptCount = target.size();
    // A move whose destination failed or filled up returns to its source.
    for (ObservedNode node : volume.getOutgoing()) {
      if (target.size() < ClusterView.REPLICA_COUNT
          && node.acceptsVolumes()
          && volume.findFault(node) == null
          && NodePool.isInOtherZone(node, target)) {
        target.add(node);
      }
    }
    while (target.size() < ClusterView.REPLICA_COUNT) {
      ObservedNode incoming =
          pool.findLeastLoaded(node -> canReceive(node, volume, target, MAX_COPIES_PER_NODE));
      if (incoming == null) {
        break;
      }
      target.add(incoming);
    }
    if (target.size() > keptCount) {
      // Replicas for which there is no substitute stay in the target, leaving ones last.
      List<ObservedNode> previous = new ArrayList<>(volume.getTarget());
      previous.sort(Comparator.comparing(ObservedNode::isLeaving));
      for (ObservedNode node : previous) {
        if (target.size() < ClusterView.REPLICA_COUNT && NodePool.isInOtherZone(node, target)) {
          target.add(node);
        }
      }
      if (target.size() == ClusterView.REPLICA_COUNT) {
        setTarget(volume, target);
      }
    }
  }

  private void finishChange(VolumeView state) {
    Volume volume = state.getVolume();
    if (changed.containsKey(volume.id())) {
      return;
    }
    if (!state.isChanging()) {
      long maxBytes = Math.min(MAX_VOLUME_BYTES, cellVolumes.getMaxBytes(state));
      long limitBytes = volume.writable() ? maxBytes : maxBytes / 2;
      boolean writable = state.getLiveBytes() < limitBytes && !state.hasStoreFault();
      if (writable != volume.writable() && countLiveMembers(state) > 0) {
        putVolume(new Volume(volume.id(), volume.membershipVersion(), volume.replicas(), writable));
      }
    } else if (state.isTargetComplete() && !state.isBlocked()) {
      putVolume(
          new Volume(
              volume.id(),
              volume.membershipVersion() + (state.hasOutgoing() ? 1 : 0),
              NodePool.toRefs(state.getTarget()),
              state.getLiveBytes() < MAX_VOLUME_BYTES));
    }
  }

  private void balanceVolumes(Predicate<VolumeView> filter) {
    List<ObservedNode> sources = new ArrayList<>(pool.listOverloaded());
    if (sources.size() > MAX_BALANCING_SOURCES) {
      // The most loaded nodes may have no possible move, so the others get a random turn.
      Collections.shuffle(sources.subList(MAX_BALANCING_SOURCES / 2, sources.size()), random);
      sources = sources.subList(0, MAX_BALANCING_SOURCES);
    }
    Map<Integer, List<VolumeView>> candidates = new HashMap<>();
    sources.forEach(source -> candidates.put(source.getId(), new ArrayList<>()));
    for (VolumeView volume : view.getVolumes()) {
      for (ObservedNode member : volume.getMembers()) {
        List<VolumeView> volumes = candidates.get(member.getId());
        if (volumes != null) {
          volumes.add(volume);
        }
      }
    }
    for (ObservedNode source : sources) {
      List<VolumeView> volumes = requireNonNull(candidates.get(source.getId()));
      volumes.sort(Comparator.comparingLong(VolumeView::getLiveBytes).reversed());
      double minWeight =
          MIN_MOVE_FRACTION
              * volumes.stream().mapToDouble(VolumePlanner::getWeight).average().orElse(0);
      for (VolumeView volume : volumes) {
        if (filter.test(volume) && getWeight(volume) >= minWeight) {
          moveIfUnbalanced(volume, source);
        }
      }
    }
  }

  private void moveIfUnbalanced(VolumeView volume, ObservedNode source) {
    if (changed.containsKey(volume.getVolume().id())
        || volume.isChanging()
        || !volume.isTargetComplete()
        || cellVolumes.isPinned(volume)
        || !hasCopyCapacity(volume.getMembers(), MAX_BALANCING_COPIES_PER_NODE)) {
      return;
    }
    List<ObservedNode> target = NodePool.copyWithout(volume.getTarget(), source);
    ObservedNode incoming =
        pool.findMoveTarget(
            source,
            getWeight(volume),
            node ->
                !node.info().slow()
                    && isSignificantMove(source, node)
                    && canReceive(node, volume, target, MAX_BALANCING_COPIES_PER_NODE));
    if (incoming != null) {
      target.add(incoming);
      setTarget(volume, target);
    }
  }

  private boolean isSignificantMove(ObservedNode source, ObservedNode destination) {
    return pool.getUtilization(source) - pool.getUtilization(destination) >= MIN_UTILIZATION_GAP
        || volumeCounts.improvesBalance(source, destination, 1);
  }

  /** Returns whether any volume was created. */
  private boolean createVolumes() {
    Map<Integer, Double> writableCounts = new HashMap<>();
    int missingCount = WRITABLE_VOLUMES_PER_REPLICA_SET * NodePool.countReplicaSets(hosts);
    if (missingCount > 0) {
      // Each further disk gets a share of the writes too.
      missingCount += hosts.stream().mapToInt(ObservedNode::countExtraDisks).sum();
    }
    if (copyingData) {
      missingCount /= 4;
    }
    for (VolumeView volume : view.getVolumes()) {
      if (offersSpace(volume)) {
        missingCount--;
        volume.getTarget().forEach(node -> writableCounts.merge(node.getId(), 1.0, Double::sum));
      }
    }
    NodePool byCount = new NodePool(hosts, writableCounts, ObservedNode::getCapacityBytes, random);
    int lastId = getLastVolumeId();
    List<List<NodeRef>> replicaSets =
        new ArrayList<>(
            copyingData
                ? cellVolumes.listUrgentVolumes()
                : cellVolumes.listMissingVolumes(missingCount));
    replicaSets.forEach(cell -> cell.forEach(node -> byCount.addLoad(node.id(), 1)));
    if (NodePool.countReplicaSets(hosts) > 0) {
      // Only for an ID in the map do former replicas hand over blobs, and new ones report losses.
      missingCount = Math.max(missingCount, view.countLostVolumes());
    }
    while (replicaSets.size() < Math.min(missingCount, MAX_NEW_VOLUMES)) {
      replicaSets.add(NodePool.toRefs(byCount.takeReplicaSet()));
    }
    if (replicaSets.isEmpty()) {
      replicaSets.addAll(listVolumesForUnusedDisks(byCount));
    }
    for (List<NodeRef> replicas : replicaSets) {
      putVolume(createVolume(++lastId, replicas));
    }
    return !replicaSets.isEmpty();
  }

  /**
   * Returns the replicas of one new volume for each node with an unused disk, on which the node
   * then places it. The next one waits until the node has reported all of its volumes as complete.
   */
  private List<List<NodeRef>> listVolumesForUnusedDisks(NodePool candidates) {
    List<ObservedNode> nodes = hosts.stream().filter(ObservedNode::hasUnusedDisk).toList();
    Set<Integer> waitingIds = new HashSet<>();
    for (VolumeView volume : nodes.isEmpty() ? List.<VolumeView>of() : view.getVolumes()) {
      if (!volume.isTargetSynced()) {
        volume.getMembers().forEach(node -> waitingIds.add(node.getId()));
      }
    }
    List<List<NodeRef>> replicaSets = new ArrayList<>();
    for (ObservedNode node : nodes) {
      List<ObservedNode> replicas = new ArrayList<>(List.of(node));
      while (!waitingIds.contains(node.getId()) && replicas.size() < ClusterView.REPLICA_COUNT) {
        ObservedNode other =
            candidates.findLeastLoaded(each -> NodePool.isInOtherZone(each, replicas));
        if (other == null) {
          break;
        }
        replicas.add(other);
      }
      if (replicas.size() == ClusterView.REPLICA_COUNT) {
        replicas.forEach(each -> waitingIds.add(each.getId()));
        replicas.forEach(each -> candidates.addLoad(each.getId(), 1));
        replicaSets.add(NodePool.toRefs(replicas));
      }
    }
    return replicaSets;
  }

  /**
   * After a resume, a node may know {@code id} from the lost state, and rejects a lower membership
   * version. The resume has raised those of the existing volumes above all lost ones.
   */
  private Volume createVolume(int id, List<NodeRef> replicas) {
    ClusterMap map = view.getMap();
    int membershipVersion =
        map.followsResume()
            ? map.volumes().stream().mapToInt(Volume::membershipVersion).max().orElse(1)
            : 1;
    return new Volume(id, membershipVersion, replicas, true);
  }

  private int getLastVolumeId() {
    List<Volume> existing = view.getMap().volumes();
    return existing.isEmpty() ? 0 : existing.getLast().id();
  }

  /** Returns whether the volume takes blobs, or will when its repair or move has finished. */
  private static boolean offersSpace(VolumeView volume) {
    if (volume.getLostBlobCount() > 0) {
      // Its next move would not finish.
      return false;
    }
    if (volume.hasStoreFault()) {
      return false;
    }
    if (volume.isChanging()
        ? volume.isBlocked() || volume.getLiveBytes() >= MAX_VOLUME_BYTES
        : !volume.getVolume().writable()) {
      return false;
    }
    int goneCount = 0;
    for (ObservedNode node : volume.getTarget()) {
      if (node.isFull()) {
        return false;
      }
      goneCount += node.health().isGone() ? 1 : 0;
    }
    return goneCount <= 1;
  }

  private boolean canReceive(
      ObservedNode node, VolumeView volume, List<ObservedNode> others, int maxCopies) {
    long reservedBytes = incomingBytes.getOrDefault(node.getId(), 0L);
    return NodePool.isInOtherZone(node, others)
        && copyCounts.getOrDefault(node.getId(), 0) < maxCopies
        && Math.min(node.getMaxVolumeBytes(), node.getFreeBytes() - reservedBytes)
            > volume.getLiveBytes()
        && !volume.getVolume().replicas().contains(node.info().ref());
  }

  private void setTarget(VolumeView state, List<ObservedNode> target) {
    List<ObservedNode> members = state.getMembers();
    for (ObservedNode node : target) {
      members = NodePool.copyWithout(members, node);
    }
    members.addAll(target);
    state.getTarget().forEach(node -> addReplicas(node, state, -1));
    target.forEach(node -> addReplicas(node, state, 1));
    countCopy(state, members);
    Volume volume = state.getVolume();
    List<Integer> incomingIds = new ArrayList<>(volume.incomingIds());
    target.stream()
        .filter(node -> !volume.replicas().contains(node.info().ref()))
        .forEach(node -> incomingIds.add(node.getId()));
    putVolume(
        new Volume(
            volume.id(),
            volume.membershipVersion() + 1,
            NodePool.toRefs(members),
            false,
            incomingIds,
            volume.lostStoreIds()));
  }

  private void addReplicas(ObservedNode node, VolumeView volume, int replicaCount) {
    pool.addLoad(node.getId(), replicaCount * getWeight(volume));
    volumeCounts.addLoad(node.getId(), replicaCount);
  }

  private boolean hasCopyCapacity(List<ObservedNode> members, int maxCopies) {
    return members.stream().allMatch(node -> copyCounts.getOrDefault(node.getId(), 0) < maxCopies);
  }

  /** A node that is down takes no part in a copy, so its volumes are all repaired in parallel. */
  private void countCopy(VolumeView volume, List<ObservedNode> members) {
    for (ObservedNode node : members) {
      if (node.isLive()) {
        copyCounts.merge(node.getId(), 1, Integer::sum);
      }
    }
    incomingBytes.merge(members.getLast().getId(), volume.getLiveBytes(), Long::sum);
    copyingData |= volume.getLiveBytes() >= EMPTY_VOLUME_BYTES;
  }

  private void putVolume(Volume volume) {
    changed.put(volume.id(), volume);
  }

  private static double getWeight(VolumeView volume) {
    return (double) volume.getLiveBytes() + EMPTY_VOLUME_BYTES;
  }
}
