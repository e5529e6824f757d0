package dev.tessera.metadata.balance;

import dev.tessera.protocol.cluster.GroupPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The load of each leading node and witness, relative to the mean of its role. It follows the
 * coordinator's placement and not the current epochs, so that a failover moves no range.
 */
final class ProcessLoads {
  /** A lower mean counts as this much, so a light load stays in few groups. */
  private static final double MIN_MEAN_COST = 600;

  private static final double MAX_IDLE_LOAD = 0.25;

  private final Map<Integer, Double> costs = new HashMap<>();
  private final Map<Integer, Double> meanCosts = new HashMap<>();

  ProcessLoads(List<GroupPlacement> groups, Function<GroupPlacement, Load> getRates) {
    for (GroupPlacement group : groups) {
      computeCosts(group, getRates.apply(group))
          .forEach((nodeId, cost) -> costs.merge(nodeId, cost, Double::sum));
    }
    computeMean(groups.stream().map(group -> group.replicas().getFirst().id()));
    computeMean(groups.stream().map(GroupPlacement::preferredWitness));
  }

  /** Returns the load of the group's leader or of its witness, whichever is higher. */
  double getMaxLoad(GroupPlacement group) {
    return Math.max(getLeaderLoad(group), getLoad(group.preferredWitness()));
  }

  double getLeaderLoad(GroupPlacement group) {
    return getLoad(group.replicas().getFirst().id());
  }

  /** Returns the load that the group's other replicas lead, and that its leader then follows. */
  double getPeerLoad(GroupPlacement group) {
    return group.replicas().stream().skip(1).mapToDouble(node -> getLoad(node.id())).sum();
  }

  MoveEffect predictEffect(GroupPlacement source, GroupPlacement destination, Load sourceRates) {
    Map<Integer, Double> readDeltas =
        computeDeltas(source, destination, new Load(sourceRates.reads(), 0));
    Map<Integer, Double> writeDeltas =
        computeDeltas(source, destination, new Load(0, sourceRates.writes()));
    int destinationId = destination.replicas().getFirst().id();
    double reservedLoad = computeReservedLoad(getLeaderLoad(source), getLeaderLoad(destination));
    return new MoveEffect(
        readDeltas.keySet().stream()
            .map(nodeId ->
                MoveEffect.Change.of(
                    getLoad(nodeId) + (nodeId == destinationId ? reservedLoad : 0),
                    new Load(normalize(readDeltas, nodeId), normalize(writeDeltas, nodeId))))
            .toList());
  }

  void moveLoad(GroupPlacement source, GroupPlacement destination, Load rates) {
    computeDeltas(source, destination, rates)
        .forEach((nodeId, delta) -> costs.merge(nodeId, delta, Double::sum));
  }

  /**
   * Returns what a move adds to the load of its destination, so that an idle one gets a whole
   * number of means. Three means then split into two and one, and need two moves. Equal halves
   * would need further moves, from two sources to each remaining group.
   */
  private static double computeReservedLoad(double sourceLoad, double destinationLoad) {
    long meanCount = Math.round(sourceLoad + destinationLoad);
    return destinationLoad < MAX_IDLE_LOAD && meanCount > 1 && meanCount % 2 == 1
        ? (sourceLoad + destinationLoad) / meanCount
        : 0;
  }

  private double getLoad(int nodeId) {
    return normalize(costs, nodeId);
  }

  private double normalize(Map<Integer, Double> costsByNodeId, int nodeId) {
    return costsByNodeId.getOrDefault(nodeId, 0.0) / meanCosts.getOrDefault(nodeId, MIN_MEAN_COST);
  }

  private void computeMean(Stream<Integer> roleNodeIds) {
    List<Integer> nodeIds = roleNodeIds.filter(costs::containsKey).distinct().toList();
    double mean =
        nodeIds.stream().mapToDouble(id -> costs.getOrDefault(id, 0.0)).average().orElse(0);
    nodeIds.forEach(id -> meanCosts.put(id, Math.max(MIN_MEAN_COST, mean)));
  }

  private static Map<Integer, Double> computeDeltas(
      GroupPlacement source, GroupPlacement destination, Load rates) {
    Map<Integer, Double> deltas = computeCosts(destination, rates);
    computeCosts(source, rates).forEach((nodeId, cost) -> deltas.merge(nodeId, -cost, Double::sum));
    return deltas;
  }

  /** Returns what {@code rates} cost each process of {@code group}, by node ID. */
  private static Map<Integer, Double> computeCosts(GroupPlacement group, Load rates) {
    Map<Integer, Double> groupCosts = new TreeMap<>();
    groupCosts.put(group.replicas().getFirst().id(), rates.getLeaderCost());
    if (group.preferredWitness() != 0) {
      groupCosts.put(group.preferredWitness(), rates.getWitnessCost());
    }
    return groupCosts;
  }
}
