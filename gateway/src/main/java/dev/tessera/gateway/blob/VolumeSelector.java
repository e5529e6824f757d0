package dev.tessera.gateway.blob;

import dev.tessera.gateway.blob.NodeHealth.State;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

  private static final int REPLICA_COUNT = 3;

  /** Bounds the connections of one event loop in a large cluster. */
  private static final int MAX_TARGET_COUNT = 16;

  /** After this time other volumes are chosen, so that all of them fill evenly. */
  private static final long ROTATION_MILLIS = 60_000;

  private final Scheduler scheduler;
  private final VolumeDirectory directory;
  private final NodeHealth health;
  private final RandomGenerator random;
  private final long seed;
  private final Map<Integer, Integer> rejectedMembershipVersions = new HashMap<>();
  private List<Target> targets = List.of();
  private boolean full;
  private long mapVersion = -1;
  private long healthChangeCount;
  private long rotation;

  VolumeSelector(
      Scheduler scheduler, VolumeDirectory directory, NodeHealth health, RandomGenerator random) {
    this.scheduler = scheduler;
    this.directory = directory;
    this.health = health;
    this.random = random;
    seed = random.nextLong();
  }

  /** Returns one of the best targets, or null if no volume can store two copies. */
  @Nullable Target selectTarget() {
    refreshTargets();
    return targets.isEmpty() ? null : targets.get(random.nextInt(targets.size()));
  }

  /** Returns whether every writable volume has a replica with a full disk. */
  boolean isFull() {
    refreshTargets();
    return full;
  }

  /** Returns whether some writable volume has two healthy replicas outside {@code nodes}. */
  boolean canAvoid(List<NodeRef> nodes) {
    return listWritableVolumes().stream()
        .anyMatch(volume ->
            volume.replicas().stream()
                    .filter(node -> health.getState(node) == State.HEALTHY)
                    .filter(node -> !nodes.contains(node))
                    .count()
                >= REPLICA_COUNT - 1);
  }

  /** Avoids {@code volume} until the map has a newer membership of it. */
  void rejectMembership(Volume volume) {
    rejectedMembershipVersions.merge(volume.id(), volume.membershipVersion(), Math::max);
    mapVersion = -1;
  }

  private List<Volume> listWritableVolumes() {
    return directory.getMap().volumes().stream()
        .filter(volume -> volume.writable() && volume.replicas().size() == REPLICA_COUNT)
        .filter(volume ->
            volume.membershipVersion() > rejectedMembershipVersions.getOrDefault(volume.id(), -1))
        .toList();
  }

  private void refreshTargets() {
    long currentMapVersion = directory.getMap().version();
    long currentRotation = scheduler.getMillis() / ROTATION_MILLIS;
    if (currentMapVersion == mapVersion
        && health.getChangeCount() == healthChangeCount
        && currentRotation == rotation) {
      return;
    }
    mapVersion = currentMapVersion;
    healthChangeCount = health.getChangeCount();
    rotation = currentRotation;

    List<Volume> volumes = listWritableVolumes();
    full = !volumes.isEmpty();
    List<Target> best = new ArrayList<>();
    int lowestCost = Integer.MAX_VALUE;
    for (Volume volume : volumes) {
      List<NodeRef> nodes = new ArrayList<>(volume.replicas());
      nodes.sort(Comparator.comparing(health::getState));
      State second = health.getState(nodes.get(1));
      State worst = health.getState(nodes.get(2));
      full &= worst == State.FULL;
      if (worst == State.FULL || second == State.DOWN) {
        continue;
      }
      int cost = computeCost(volume, second, worst);
      if (cost < lowestCost) {
        lowestCost = cost;
        best.clear();
      }
      if (cost == lowestCost) {
        int skippedNodeId = worst == second ? 0 : nodes.removeLast().id();
        best.add(new Target(volume, nodes, skippedNodeId));
      }
    }
    long multiplier = new SplittableRandom(seed + rotation).nextLong() | 1;
    best.sort(Comparator.comparingLong(target -> target.volume().id() * multiplier));
    targets = List.copyOf(best.subList(0, Math.min(best.size(), MAX_TARGET_COUNT)));
  }

  /** Orders volumes by their second-best replica, then their worst, then the coordinator's hint. */
  private int computeCost(Volume volume, State second, State worst) {
    int deadHint = volume.replicas().stream().anyMatch(directory::isReportedDead) ? 1 : 0;
    int secondRank =
        switch (second) {
          case HEALTHY -> 0;
          case RECOVERING -> 1;
          case SLOW, DOWN, FULL -> 2;
        };
    return secondRank * 4 + (worst == second ? 0 : 2) + deadHint;
  }
}
