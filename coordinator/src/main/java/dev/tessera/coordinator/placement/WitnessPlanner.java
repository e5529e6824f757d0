package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each group's preferred witness. Shards are spread by count. Every move costs an epoch
 * change, so load causes one only when a witness is close to its capacity.
 */
final class WitnessPlanner {
  /** A witness above this rate gives a busy shard away. */
  static final double BUSY_REQUESTS_PER_SECOND = 500_000;

  /** Spreading by count keeps a witness below this rate, so it never undoes a move by load. */
  private static final double QUIET_REQUESTS_PER_SECOND = BUSY_REQUESTS_PER_SECOND / 2;

  /** A shard with less than this fraction of its witness's load is not worth a move by load. */
  private static final double MIN_MOVE_FRACTION = 0.05;

  private final ClusterView view;
  private final List<GroupPlacement> groups;
  private final NodePool byCount;
  private final NodePool byLoad;

  /** The witnesses that got a running group without a witness in this round. */
  private final Set<Integer> recipientIds = new HashSet<>();

  WitnessPlanner(ClusterView view, List<GroupPlacement> groups, RandomGenerator random) {
    this.view = view;
    this.groups = new ArrayList<>(groups);
    List<ObservedNode> witnesses =
        view.getNodes(node -> node.info().role() == NodeInfo.Role.WITNESS && node.isAvailable());
    this.byCount = new NodePool(witnesses, Map.of(), random);
    this.byLoad = new NodePool(witnesses, Map.of(), random);
    groups.forEach(group -> countShard(group, 1));
  }

  /** Returns the placement of every group, changed or not. */
  List<GroupPlacement> planWitnesses() {
    groups.sort(Comparator.comparingDouble(this::getLoad).reversed());
    groups.replaceAll(
        group -> needsWitness(group) ? assignWitness(group, selectWitness(group)) : group);
    if (view.isComplete()) {
      byLoad.listOverloaded().stream()
          .filter(source -> byLoad.getLoad(source) > BUSY_REQUESTS_PER_SECOND)
          .forEach(source -> moveShard(source, groups, group -> findTargetByLoad(source, group)));
      byCount
          .listOverloaded()
          .forEach(source ->
              moveShard(
                  source,
                  groups.reversed(),
                  group -> byCount.findMoveTarget(source, 1, target -> staysQuiet(target, group))));
    }
    return groups;
  }

  private boolean needsWitness(GroupPlacement group) {
    ObservedNode witness = view.findNode(group.preferredWitness());
    return witness == null || witness.isLeaving() || witness.health() == NodeHealth.DOWN;
  }

  private @Nullable ObservedNode selectWitness(GroupPlacement group) {
    // The group's leader has usually failed over already, and another choice would cost an epoch.
    GroupStatus status = view.findLeaderReport(group.id());
    int currentId = status == null ? 0 : status.record().witness().node().id();
    ObservedNode current = byCount.findLeastLoaded(witness -> witness.getId() == currentId);
    if (current != null) {
      return current;
    }
    ObservedNode quiet = byCount.findLeastLoaded(witness -> staysQuiet(witness, group));
    ObservedNode selected = quiet != null ? quiet : byLoad.findLeastLoaded(_ -> true);
    // A running group has a stand-in and can wait. With one such group for each witness and round,
    // the first of several returning witnesses does not get them all.
    return selected == null || currentId == 0 || recipientIds.add(selected.getId())
        ? selected
        : null;
  }

  private @Nullable ObservedNode findTargetByLoad(ObservedNode source, GroupPlacement group) {
    return getLoad(group) < MIN_MOVE_FRACTION * byLoad.getLoad(source)
        ? null
        : byLoad.findMoveTarget(source, getLoad(group), _ -> true);
  }

  private boolean staysQuiet(ObservedNode witness, GroupPlacement addedGroup) {
    return byLoad.getLoad(witness) + getLoad(addedGroup) <= QUIET_REQUESTS_PER_SECOND;
  }

  /** Moves the first of {@code candidates} that is on {@code source} and has a target. */
  private void moveShard(
      ObservedNode source,
      List<GroupPlacement> candidates,
      Function<GroupPlacement, @Nullable ObservedNode> findTarget) {
    for (GroupPlacement group : candidates) {
      ObservedNode target =
          group.preferredWitness() == source.getId() ? findTarget.apply(group) : null;
      if (target != null) {
        groups.set(groups.indexOf(group), assignWitness(group, target));
        return;
      }
    }
  }

  private GroupPlacement assignWitness(GroupPlacement group, @Nullable ObservedNode witness) {
    GroupPlacement assigned = group.withPreferredWitness(witness == null ? 0 : witness.getId());
    countShard(group, -1);
    countShard(assigned, 1);
    return assigned;
  }

  private void countShard(GroupPlacement group, int sign) {
    byCount.addLoad(group.preferredWitness(), sign);
    byLoad.addLoad(group.preferredWitness(), sign * getLoad(group));
  }

  private double getLoad(GroupPlacement group) {
    return view.getWitnessLoad(group.id());
  }
}
