package dev.tessera.simulation;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.coordinator.placement.PlacementPlanner;
import dev.tessera.coordinator.placement.SlowNodeDetector;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.MachineSpeed;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs the production placement planner on reports that are up to one period old. */
final class SimulatedCoordinator {
  static final int ZONE_COUNT = 3;
  private static final int MAX_PERIOD_MILLIS = 1_000;

  private final Simulator simulator;
  private final Cluster cluster;

  /** The last observation of every identity that a storage node has had. */
  private final Map<NodeRef, ObservedNode> observations = new LinkedHashMap<>();

  private final SlowNodeDetector slowNodes = new SlowNodeDetector();
  private NodeRef drainingNode;
  private final Map<NodeRef, Integer> lostCpuPercents = new HashMap<>();
  private boolean stopped;

  SimulatedCoordinator(Cluster cluster) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
  }

  void start() {
    observeNodes();
    simulator.scheduleWithin(
        100,
        MAX_PERIOD_MILLIS,
        () -> {
          if (!stopped) {
            planGroups();
            start();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  /** Changes only what {@code node} reports, and not its speed. */
  void setLostCpuPercent(NodeRef node, int percent) {
    lostCpuPercents.put(node, percent);
  }

  /** Decommissions {@code node}, and puts the previously draining node back in service. */
  void drainNode(NodeRef node) {
    drainingNode = node;
  }

  /** Returns a description of a placement that names a wiped or draining node, or null. */
  String findLeavingReplica() {
    return cluster.getGroups().stream()
        .flatMap(group -> cluster.getPlacement(group).replicas().stream())
        .filter(node -> node.equals(drainingNode) || !cluster.findNode(node).getSelf().equals(node))
        .map(node -> "replica=" + node + " is not replaced")
        .findFirst()
        .orElse(null);
  }

  private void observeNodes() {
    observations.replaceAll((_, old) ->
        new ObservedNode(
            old.info().withState(false, old.info()).withSlow(old.info().slow()),
            NodeHealth.SUPERSEDED,
            NodeReport.EMPTY,
            0));
    for (StorageNode node : cluster.getStorageNodes()) {
      NodeRef self = node.getSelf();
      boolean live = node.getProcess().isRunning();
      String zone = "zone" + cluster.getStorageNodes().indexOf(node) % ZONE_COUNT;
      NodeInfo info =
          new NodeInfo(
              self,
              self.address(),
              NodeInfo.Role.STORAGE,
              zone,
              "",
              live,
              self.equals(drainingNode));
      ObservedNode previous = observations.get(self);
      info = info.withSlow(previous != null && previous.info().slow());
      NodeReport report =
          new NodeReport(node.getMetadataService().describeGroups(), null)
              .withSpeed(
                  new MachineSpeed(self.id(), lostCpuPercents.getOrDefault(self, 0), 0, 0, 0));
      observations.put(
          self, new ObservedNode(info, live ? NodeHealth.LIVE : NodeHealth.DOWN, report, 0));
    }
  }

  private void planGroups() {
    List<ObservedNode> nodes = List.copyOf(observations.values());
    ClusterMap map =
        new ClusterMap(
            1,
            nodes.stream().map(ObservedNode::info).toList(),
            cluster.getGroups().stream().map(cluster::getPlacement).toList(),
            List.of());
    ClusterView view =
        slowNodes.markSlowNodes(
            new ClusterView(map, nodes, List.of(), Map.of()), simulator.getMillis());
    view.getNodes().forEach(node -> observations.put(node.info().ref(), node));
    for (StateChange change : PlacementPlanner.planChanges(view, 0, simulator.splitRandom())) {
      if (change instanceof StateChange.PutGroup(GroupPlacement group)) {
        simulator.countPath(RarePath.REPLACEMENT_PLANNED);
        cluster.updatePlacement(
            cluster.getGroup(group.id()), group.replicas(), group.preferredWitness());
      }
    }
  }
}
