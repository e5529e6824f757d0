package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each group's preferred witness. Shards are spread by count, and groups with the same
 * replicas share a witness where the counts allow it, because one message confirms them all. Every
 * move costs an epoch change, so load causes one only when a witness is close to its capacity.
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

  /** By group ID: how many groups with the same replicas each witness has. */
  private final Map<Integer, Map<Integer, Integer>> cellShardCounts = new HashMap<>();

  private final int evenShardCount;
  private final boolean avoidsSlowWitnesses;

  /** The witnesses that got a running group in this round, other than by balancing. */
  private final Set<Integer> recipientIds = new HashSet<>();

  WitnessPlanner(ClusterView view, List<GroupPlacement> groups, RandomGenerator random) {
    this.view = view;
    this.groups = new ArrayList<>(groups);
    List<ObservedNode> witnesses =
        view.getNodes(node -> node.info().role() == NodeInfo.Role.WITNESS && node.isAvailable());
    this.avoidsSlowWitnesses = !witnesses.stream().allMatch(node -> node.info().slow());
    witnesses = witnesses.stream().filter(node -> !isAvoided(node)).toList();
    this.byCount = new NodePool(witnesses, Map.of(), random);
    this.byLoad = new NodePool(witnesses, Map.of(), random);
    this.evenShardCount = groups.size() / Math.max(1, witnesses.size());
    Map<List<NodeRef>, Map<Integer, Integer>> countsByCell = new HashMap<>();
    for (GroupPlacement group : groups) {
      cellShardCounts.put(
          group.id(),
          countsByCell.computeIfAbsent(Cells.toReplicaSet(group.replicas()), _ -> new HashMap<>()));
      countShard(group, 1);
    }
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
                  groups.reversed().stream()
                      .sorted(
                          Comparator.comparingInt(
                              group -> countCellShards(group, group.preferredWitness())))
                      .toList(),
                  group -> byCount.findMoveTarget(source, 1, target -> staysQuiet(target, group))));
      for (int index = 0; index < groups.size(); index++) {
        exchangeWitness(index);
      }
    }
    return groups;
  }

  /** Exchanges the witnesses of two groups, if more pairs of a cell's groups then share one. */
  private void exchangeWitness(int index) {
    GroupPlacement first = groups.get(index);
    for (int otherIndex = 0; otherIndex < groups.size(); otherIndex++) {
      GroupPlacement second = groups.get(otherIndex);
      if (first.preferredWitness() != second.preferredWitness()
          && countAddedPairs(first, second) + countAddedPairs(second, first) > 0
          && !first.replicas().containsAll(second.replicas())
          && canExchange(first, second)
          && canExchange(second, first)) {
        recipientIds.addAll(List.of(first.preferredWitness(), second.preferredWitness()));
        groups.set(index, assignWitness(first, view.findNode(second.preferredWitness())));
        groups.set(otherIndex, assignWitness(second, view.findNode(first.preferredWitness())));
        return;
      }
    }
  }

  private int countAddedPairs(GroupPlacement group, GroupPlacement replaced) {
    return countCellShards(group, replaced.preferredWitness())
        - (countCellShards(group, group.preferredWitness()) - 1);
  }

  private boolean canExchange(GroupPlacement group, GroupPlacement replaced) {
    ObservedNode witness =
        byCount.findLeastLoaded(node -> node.getId() == replaced.preferredWitness());
    return witness != null && !recipientIds.contains(witness.getId()) && staysQuiet(witness, group);
  }

  private int countCellShards(GroupPlacement group, int witnessId) {
    return getCellShardCounts(group).getOrDefault(witnessId, 0);
  }

  private Map<Integer, Integer> getCellShardCounts(GroupPlacement group) {
    return requireNonNull(cellShardCounts.get(group.id()));
  }

  private boolean needsWitness(GroupPlacement group) {
    ObservedNode witness = view.findNode(group.preferredWitness());
    return witness == null
        || witness.isLeaving()
        || witness.health() == NodeHealth.DOWN
        || isAvoided(witness);
  }

  private boolean isAvoided(ObservedNode witness) {
    return avoidsSlowWitnesses && witness.info().slow();
  }

  private @Nullable ObservedNode selectWitness(GroupPlacement group) {
    // The group's leader has usually failed over already, and another choice would cost an epoch.
    GroupStatus status = view.findLeaderReport(group.id());
    int currentId = status == null ? 0 : status.record().witness().node().id();
    ObservedNode current = byCount.findLeastLoaded(witness -> witness.getId() == currentId);
    if (current != null) {
      return current;
    }
    ObservedNode shared =
        byCount.findLeastLoaded(witness ->
            countCellShards(group, witness.getId()) > 0
                && byCount.getLoad(witness) < evenShardCount
                && staysQuiet(witness, group));
    ObservedNode quiet =
        shared != null ? shared : byCount.findLeastLoaded(witness -> staysQuiet(witness, group));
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
    getCellShardCounts(group).merge(group.preferredWitness(), sign, Integer::sum);
    byCount.addLoad(group.preferredWitness(), sign);
    byLoad.addLoad(group.preferredWitness(), sign * getLoad(group));
  }

  private double getLoad(GroupPlacement group) {
    return view.getWitnessLoad(group.id());
  }
}
