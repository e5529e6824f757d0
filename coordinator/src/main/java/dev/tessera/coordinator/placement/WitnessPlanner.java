package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses each group's preferred witness, so that the witnesses carry similar loads. */
final class WitnessPlanner {
  /** What a shard weighs without traffic, so that light traffic moves no shard. */
  private static final double IDLE_REQUESTS_PER_SECOND = 5_000;

  private final ClusterView view;
  private final List<GroupPlacement> groups;
  private final NodePool pool;

  WitnessPlanner(ClusterView view, List<GroupPlacement> groups, RandomGenerator random) {
    this.view = view;
    this.groups = new ArrayList<>(groups);
    Map<Integer, Double> loads = new HashMap<>();
    groups.forEach(group -> loads.merge(group.preferredWitness(), getWeight(group), Double::sum));
    List<ObservedNode> witnesses =
        view.getNodes(node -> node.info().role() == NodeInfo.Role.WITNESS && node.isAvailable());
    this.pool = new NodePool(witnesses, loads, random);
  }

  /** Returns the placement of every group, changed or not. */
  List<GroupPlacement> planWitnesses() {
    groups.sort(Comparator.comparingDouble(this::getWeight).reversed());
    groups.replaceAll(group ->
        needsWitness(group) ? assignWitness(group, pool.findLeastLoaded(_ -> true)) : group);
    if (view.isComplete()) {
      pool.listOverloaded().forEach(this::moveShardFrom);
    }
    return groups;
  }

  private boolean needsWitness(GroupPlacement group) {
    ObservedNode witness = view.findNode(group.preferredWitness());
    return witness == null || witness.isLeaving() || witness.health() == NodeHealth.DOWN;
  }

  private void moveShardFrom(ObservedNode source) {
    for (int index = 0; index < groups.size(); index++) {
      GroupPlacement group = groups.get(index);
      if (group.preferredWitness() == source.getId()) {
        ObservedNode target = pool.findMoveTarget(source, getWeight(group), _ -> true);
        if (target != null) {
          groups.set(index, assignWitness(group, target));
          return;
        }
      }
    }
  }

  private GroupPlacement assignWitness(GroupPlacement group, @Nullable ObservedNode witness) {
    int witnessId = witness == null ? 0 : witness.getId();
    pool.addLoad(group.preferredWitness(), -getWeight(group));
    pool.addLoad(witnessId, getWeight(group));
    return new GroupPlacement(
        group.id(), group.founders(), group.initialRanges(), group.replicas(), witnessId);
  }

  private double getWeight(GroupPlacement group) {
    return IDLE_REQUESTS_PER_SECOND + view.getWitnessLoad(group.id());
  }
}
