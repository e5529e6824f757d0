package dev.tessera.gateway.blob;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the volume and the replicas for each write. Confined to one scheduler. */
final class VolumeSelector {
  /**
   * Where to write.
   *
   * @param skippedNodeId the replica that is not among {@code nodes}, or 0
   */
  record Target(Volume volume, List<NodeRef> nodes, int skippedNodeId) {}

  private record Replica(int volumeId, int nodeId) {}

  /** The coordinator makes such a volume read-only within this time. */
  private static final long UNAVAILABLE_MILLIS = 5_000;

  /** Bounds the connections of one event loop in a large cluster. */
  private static final int MAX_TARGET_COUNT = 16;

  /** A target with a slow node is taken only after this many such draws. */
  private static final int MAX_DRAW_COUNT = 4;

  /** After this time other volumes are chosen, so that all of them fill evenly. */
  private static final long ROTATION_MILLIS = 60_000;

  /** For the nodes outside a chosen volume. Those inside it are checked at every write. */
  private static final long STATE_CHECK_PERIOD_MILLIS = 100;

  private final Scheduler scheduler;
  private final VolumeDirectory directory;
  private final WriteTargets health;
  private final RandomGenerator random;
  private final long seed;
  private final Map<Integer, Integer> rejectedMembershipVersions = new HashMap<>();

  /** The replicas whose disks have rejected a write although their nodes are healthy. */
  private final Map<Replica, Long> unavailableUntilMillis = new HashMap<>();

  /** The nodes that were not healthy when {@link #targets} was computed. */
  private Map<NodeRef, PeerState> unhealthyNodes = Map.of();

  private List<Target> targets = List.of();
  private boolean full;
  private long mapVersion = -1;
  private long nextStateCheckMillis = Long.MIN_VALUE;
  private long rotation;
  private boolean hasLiveVolume;
  private long liveVolumeMapVersion = -1;

  /** Without a zone, every write has two copies, and must not visit all nodes to find a third. */
  private long nextTwoCopyCheckMillis = Long.MIN_VALUE;

  VolumeSelector(
      Scheduler scheduler, VolumeDirectory directory, WriteTargets health, RandomGenerator random) {
    this.scheduler = scheduler;
    this.directory = directory;
    this.health = health;
    this.random = random;
    seed = random.nextLong();
  }

  /**
   * Returns the volumes from which the leader of {@code group} can attach a blob: those of its
   * cell, or others of the leader while a follower is not responsive. Empty if the leader is not.
   */
  List<Volume> listLocalVolumes(VolumeIndex index, EpochRecord group) {
    List<Volume> ofCell = index.listCellVolumes(group.fenceSet());
    if (!ofCell.isEmpty() && areResponsive(group.fenceSet())) {
      return ofCell;
    }
    return areResponsive(List.of(group.leader()))
        ? index.listNodeVolumes(group.leader())
        : List.of();
  }

  /**
   * Returns one of {@code localVolumes} whose replicas are all healthy and not slow, or else such
   * an overflow volume, or else the result of {@link #selectTarget()}, unless that too has only two
   * copies.
   */
  @Nullable Target selectTarget(List<Volume> localVolumes) {
    if (localVolumes.isEmpty()) {
      return selectTarget();
    }
    Target target = findTarget(localVolumes, this::useAllReplicas);
    if (target == null) {
      target = findTarget(directory.getIndex().listOverflowVolumes(), this::useAllReplicas);
    }
    if (target == null) {
      target = selectTarget();
    }
    if (target == null || target.skippedNodeId() == 0) {
      return target;
    }
    // No volume takes three copies, as without a zone. Other nodes would need new connections.
    return Objects.requireNonNullElse(findTarget(localVolumes, this::skipFailedReplica), target);
  }

  /** Visits some of {@code volumes} from a random index, until one has a target. */
  private @Nullable Target findTarget(
      List<Volume> volumes, Function<Volume, @Nullable Target> createTarget) {
    int count = Math.min(volumes.size(), MAX_TARGET_COUNT);
    int start = count > 1 ? random.nextInt(volumes.size()) : 0;
    for (int step = 0; step < count; step++) {
      Volume volume = volumes.get((start + step) % volumes.size());
      Target target =
          isRejected(volume) || hasUnavailableReplica(volume) ? null : createTarget.apply(volume);
      if (target != null) {
        return target;
      }
    }
    return null;
  }

  /** Returns null unless all replicas are responsive. */
  private @Nullable Target useAllReplicas(Volume volume) {
    return areResponsive(volume.replicas()) ? new Target(volume, volume.replicas(), 0) : null;
  }

  /** Returns one of the best targets, or null if no volume can store two copies. */
  @Nullable Target selectTarget() {
    refreshTargets();
    Target target = drawTarget();
    if (target != null
        && (target.skippedNodeId() == 0 || scheduler.getMillis() < nextTwoCopyCheckMillis)
        && target.volume().replicas().stream().noneMatch(this::hasChangedState)) {
      return target;
    }
    nextTwoCopyCheckMillis = scheduler.getMillis() + HedgePolicy.TICK_MILLIS;
    nextStateCheckMillis = Long.MIN_VALUE;
    refreshTargets();
    return drawTarget();
  }

  /** Returns null unless one replica has failed and the others are responsive. */
  private @Nullable Target skipFailedReplica(Volume volume) {
    for (NodeRef skipped : volume.replicas()) {
      if (health.getState(skipped) == PeerState.SUSPECTED
          || health.getState(skipped) == PeerState.FAILING) {
        List<NodeRef> nodes =
            volume.replicas().stream().filter(node -> !node.equals(skipped)).toList();
        return areResponsive(nodes) ? new Target(volume, nodes, skipped.id()) : null;
      }
    }
    return null;
  }

  /** Returns whether every writable volume has a replica with a full disk. */
  boolean isFull() {
    refreshTargets();
    return full;
  }

  /** Returns whether some writable volume has two healthy replicas outside {@code nodes}. */
  boolean canAvoid(List<NodeRef> nodes) {
    return directory.getIndex().listWritableVolumes().stream()
        .filter(volume -> !isRejected(volume))
        .anyMatch(volume ->
            volume.replicas().stream()
                    .filter(node -> health.getState(node) == PeerState.HEALTHY)
                    .filter(node -> !nodes.contains(node))
                    .count()
                >= VolumeIndex.REPLICA_COUNT - 1);
  }

  /** Avoids {@code volume} until the map has a newer membership of it. */
  void rejectMembership(Volume volume) {
    rejectedMembershipVersions.merge(volume.id(), volume.membershipVersion(), Math::max);
    mapVersion = -1;
  }

  /** Treats {@code node} as failing for a while, but only in {@code volume}. */
  void rejectReplica(Volume volume, NodeRef node) {
    unavailableUntilMillis.put(
        new Replica(volume.id(), node.id()), scheduler.getMillis() + UNAVAILABLE_MILLIS);
    mapVersion = -1;
  }

  private boolean hasUnavailableReplica(Volume volume) {
    if (unavailableUntilMillis.isEmpty()) {
      return false;
    }
    expireRejections();
    return volume.replicas().stream().anyMatch(node -> isUnavailable(volume, node));
  }

  private boolean isUnavailable(Volume volume, NodeRef node) {
    return unavailableUntilMillis.containsKey(new Replica(volume.id(), node.id()));
  }

  private void expireRejections() {
    if (!unavailableUntilMillis.isEmpty()
        && unavailableUntilMillis
            .values()
            .removeIf(deadline -> deadline <= scheduler.getMillis())) {
      mapVersion = -1;
    }
  }

  private PeerState getReplicaState(Volume volume, NodeRef node) {
    return isUnavailable(volume, node) ? PeerState.FAILING : getRecordedState(node);
  }

  private @Nullable Target drawTarget() {
    Target target = null;
    for (int count = 0; count < MAX_DRAW_COUNT && !targets.isEmpty(); count++) {
      target = targets.get(random.nextInt(targets.size()));
      if (target.nodes().stream().noneMatch(health.getLatencies()::isSlow)) {
        break;
      }
    }
    return target;
  }

  private boolean hasChangedState(NodeRef node) {
    return health.getState(node) != getRecordedState(node);
  }

  /** Another thread may change a suspicion, so volumes are compared by these states. */
  private PeerState getRecordedState(NodeRef node) {
    return unhealthyNodes.getOrDefault(node, PeerState.HEALTHY);
  }

  /** Records the state of every node if that is due, and returns whether any has changed. */
  private boolean recordStates() {
    if (scheduler.getMillis() < nextStateCheckMillis) {
      return false;
    }
    nextStateCheckMillis = scheduler.getMillis() + STATE_CHECK_PERIOD_MILLIS;
    Map<NodeRef, PeerState> previous = unhealthyNodes;
    unhealthyNodes = new HashMap<>();
    for (NodeRef node : directory.getIndex().listReplicas()) {
      PeerState state = health.getState(node);
      if (state != PeerState.HEALTHY) {
        unhealthyNodes.put(node, state);
      }
    }
    return !unhealthyNodes.equals(previous);
  }

  private boolean isRejected(Volume volume) {
    return volume.membershipVersion() <= rejectedMembershipVersions.getOrDefault(volume.id(), -1);
  }

  /**
   * Ignores the slow marks of the map, because a blob outside its cell costs every later read. It
   * also ignores the dead nodes while each volume has one, as just after a zone has returned.
   */
  private boolean areResponsive(List<NodeRef> nodes) {
    for (NodeRef node : nodes) {
      if (health.getState(node) != PeerState.HEALTHY
          || health.getLatencies().isSlow(node)
          || (directory.getIndex().isReportedDead(node) && hasLiveVolume())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether some writable volume has no replica that is reported dead. */
  private boolean hasLiveVolume() {
    VolumeIndex index = directory.getIndex();
    if (liveVolumeMapVersion != index.getMap().version()) {
      liveVolumeMapVersion = index.getMap().version();
      hasLiveVolume =
          index.listWritableVolumes().stream()
              .anyMatch(volume -> volume.replicas().stream().noneMatch(index::isReportedDead));
    }
    return hasLiveVolume;
  }

  /** Visits the volumes from a random position, and only until it has enough ideal ones. */
  private void refreshTargets() {
    expireRejections();
    long currentMapVersion = directory.getIndex().getMap().version();
    long currentRotation = scheduler.getMillis() / ROTATION_MILLIS;
    if (!recordStates() && currentMapVersion == mapVersion && currentRotation == rotation) {
      return;
    }
    mapVersion = currentMapVersion;
    rotation = currentRotation;

    List<Volume> volumes = directory.getIndex().listWritableVolumes();
    int start = (int) (new SplittableRandom(seed + rotation).nextDouble() * volumes.size());
    boolean hasFullVolume = false;
    boolean hasOtherVolume = false;
    List<Target> best = new ArrayList<>();
    int lowestCost = Integer.MAX_VALUE;
    for (int step = 0;
        step < volumes.size() && (lowestCost > 0 || best.size() < MAX_TARGET_COUNT);
        step++) {
      Volume volume = volumes.get((start + step) % volumes.size());
      if (isRejected(volume)) {
        continue;
      }
      List<NodeRef> nodes = new ArrayList<>(volume.replicas());
      nodes.sort(Comparator.comparing(node -> getReplicaState(volume, node)));
      PeerState second = getReplicaState(volume, nodes.get(1));
      PeerState worst = getReplicaState(volume, nodes.get(2));
      hasFullVolume |= worst == PeerState.FULL;
      hasOtherVolume |= worst != PeerState.FULL;
      if (worst == PeerState.FULL || second == PeerState.FAILING) {
        continue;
      }
      int cost = computeCost(volume, second, worst);
      if (cost < lowestCost) {
        lowestCost = cost;
        best.clear();
      }
      if (cost == lowestCost && best.size() < MAX_TARGET_COUNT) {
        int skippedNodeId = worst == second ? 0 : nodes.removeLast().id();
        best.add(new Target(volume, nodes, skippedNodeId));
      }
    }
    full = hasFullVolume && !hasOtherVolume;
    targets = best;
  }

  /** Orders volumes by their second-best replica, then their worst, then the coordinator's hint. */
  private int computeCost(Volume volume, PeerState second, PeerState worst) {
    VolumeIndex index = directory.getIndex();
    int hintRank =
        (volume.replicas().stream().anyMatch(index::isReportedDead) ? 1 : 0)
            + (volume.replicas().stream().anyMatch(index::isReportedDeadOrSlow) ? 1 : 0);
    int secondRank =
        switch (second) {
          case HEALTHY -> 0;
          case BACKOFF -> 1;
          case OVERDUE, SUSPECTED, FAILING, FULL -> 2;
        };
    return secondRank * 6 + (worst == second ? 0 : 3) + hintRank;
  }
}
