package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Runs the planner against a {@link StorageModel}, and checks the invariants after each plan. */
final class PlannedCluster {
  private static final int MAX_STEPS = 2_000;
  private static final int QUIET_STEPS = 5;

  final StorageModel storage = new StorageModel();
  final Map<Integer, Double> witnessLoads = new HashMap<>();
  final Random random;
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final Map<Integer, NodeHealth> health = new HashMap<>();
  private final UnownedRanges unownedRanges = new UnownedRanges();
  private ClusterState state = ClusterState.EMPTY;
  private int lastNodeId;

  PlannedCluster(long seed) {
    random = new Random(seed);
  }

  int addNode(NodeInfo.Role role, String zone) {
    int id = ++lastNodeId;
    nodes.put(
        id, new NodeInfo(new NodeRef(id, "node" + id), "node" + id, role, zone, "", true, false));
    health.put(id, NodeHealth.LIVE);
    return id;
  }

  /** Adds storage nodes in rotating zones. */
  void addStorageNodes(int nodeCount, int zoneCount) {
    for (int index = 0; index < nodeCount; index++) {
      addNode(NodeInfo.Role.STORAGE, "zone" + lastNodeId % zoneCount);
    }
  }

  void setHealth(int nodeId, NodeHealth value) {
    health.put(nodeId, value);
  }

  void startDraining(int nodeId) {
    nodes.computeIfPresent(
        nodeId, (_, node) -> node.withState(isLive(nodeId), node).withDraining(true));
  }

  void fillVolumes(LongSupplier bytes) {
    getMap().volumes().forEach(volume -> storage.volumeBytes.put(volume.id(), bytes.getAsLong()));
  }

  void raiseWireVersion(int version) {
    state =
        state.apply(
            new StateDelta(
                1,
                state.version(),
                state.version() + 1,
                List.of(new StateChange.RaiseWireVersion(version))));
  }

  /** Continues with {@code backup} as a forced resume does. */
  void resumeWithMap(ClusterMap backup) {
    List<StateChange> changes = new ArrayList<>();
    backup.nodes().forEach(node -> changes.add(new StateChange.PutNode(node)));
    backup.groups().forEach(group -> changes.add(new StateChange.PutGroup(group)));
    for (Volume volume : backup.volumes()) {
      changes.add(
          new StateChange.PutVolume(
              new Volume(
                  volume.id(), volume.membershipVersion() + 65_536, volume.replicas(), true)));
    }
    storage.holders.clear();
    storage.voters.clear();
    state =
        state.apply(
            new StateDelta(1, 0, state.version() + ResumedVersions.RESUME_VERSION_GAP, changes));
  }

  ClusterMap getMap() {
    return state.map();
  }

  ClusterView buildView() {
    List<ObservedNode> observed = new ArrayList<>();
    nodes.forEach((id, node) ->
        observed.add(
            new ObservedNode(
                node,
                health.get(id),
                node.role() == NodeInfo.Role.STORAGE ? storage.getReport(id) : NodeReport.EMPTY,
                state.version())));
    return new ClusterView(getMap(), observed, List.of(), witnessLoads);
  }

  ClusterStatus getStatus() {
    return StatusBuilder.buildStatus(
        buildView(), state, new NodeRef(0, ""), false, _ -> false, List.of(), null);
  }

  List<ClusterStatus.NodeStatus> getAvailableNodes(NodeInfo.Role role) {
    return getStatus().nodes().stream()
        .filter(node ->
            node.info().role() == role
                && node.health() == NodeHealth.LIVE
                && !node.info().draining())
        .toList();
  }

  Optional<String> findRejectionReason(int nodeId) {
    ClusterView view = buildView();
    return DecommissionRules.findRejectionReason(view, view.findNode(nodeId), 3);
  }

  List<StateChange> runStep() {
    storage.followMap(getMap(), this::isLive);
    ClusterView view = buildView();
    List<StateChange> changes =
        PlacementPlanner.planChanges(view, 3, unownedRanges.recordView(view), random);
    for (StateChange change : changes) {
      switch (change) {
        case StateChange.RemoveNode(int nodeId) -> nodes.remove(nodeId);
        case StateChange.PutVolume(Volume volume) -> checkVolume(volume);
        case StateChange.PutGroup(GroupPlacement group) -> checkGroup(group);
        default -> {}
      }
    }
    if (!changes.isEmpty()) {
      state = state.apply(new StateDelta(1, state.version(), state.version() + 1, changes));
    }
    return changes;
  }

  /** Runs until the planner changes nothing more, and returns the number of steps. */
  int runUntilSteady() {
    int quietCount = 0;
    for (int step = 0; step < MAX_STEPS; step++) {
      quietCount = runStep().isEmpty() ? quietCount + 1 : 0;
      if (quietCount == QUIET_STEPS) {
        return step + 1 - QUIET_STEPS;
      }
    }
    throw new AssertionError("The planner is not steady after stepCount=" + MAX_STEPS);
  }

  private boolean isLive(int nodeId) {
    return health.get(nodeId) == NodeHealth.LIVE;
  }

  private void checkVolume(Volume volume) {
    List<NodeRef> replicas = volume.replicas();
    assertThat(replicas).doesNotHaveDuplicates();
    checkZones(replicas.subList(replicas.size() - 3, replicas.size()));
    assertThat(volume.writable() && replicas.size() > 3).isFalse();
    Set<Integer> holders = storage.holders.get(volume.id());
    List<Integer> memberIds = replicas.stream().map(NodeRef::id).toList();
    if (holders != null && !memberIds.containsAll(holders)) {
      assertThat(holders)
          .as("a copy is dropped only when three others are complete")
          .containsAll(memberIds);
    }
  }

  private void checkGroup(GroupPlacement group) {
    checkZones(group.replicas());
    List<NodeRef> voters = storage.voters.getOrDefault(group.id(), group.initialVoters());
    assertThat(group.replicas().stream().filter(replica -> !voters.contains(replica)))
        .as("one replica change at a time")
        .hasSizeLessThanOrEqualTo(1);
  }

  private void checkZones(List<NodeRef> replicas) {
    assertThat(replicas.stream().map(replica -> nodes.get(replica.id()).zone()).distinct())
        .hasSize(3);
  }
}
