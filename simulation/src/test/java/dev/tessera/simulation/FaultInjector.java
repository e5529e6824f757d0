package dev.tessera.simulation;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Injects each {@link Fault}, on random targets. */
final class FaultInjector {
  private final Simulator simulator;
  private final Cluster cluster;
  private final NodeFaults nodes;
  private final Workload workload;
  private final Clients clients;
  private final Administrator administrator;
  private final BucketDeleter bucketDeleter;

  FaultInjector(
      Cluster cluster,
      NodeFaults nodes,
      Workload workload,
      Clients clients,
      Administrator administrator,
      BucketDeleter bucketDeleter) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.nodes = nodes;
    this.workload = workload;
    this.clients = clients;
    this.administrator = administrator;
    this.bucketDeleter = bucketDeleter;
  }

  void injectFault(Fault fault) {
    SimulatedGroup group = simulator.drawElement(cluster.getGroups());
    Node node = simulator.drawElement(cluster.getNodes());
    WitnessNode current = cluster.findNode(group.getRecord().witness().node());
    // A fault of a witness must not stop a storage node that hosts the shard.
    WitnessNode witness =
        current instanceof StorageNode ? simulator.drawElement(cluster.getWitnesses()) : current;
    GatewayNode gateway = simulator.drawElement(cluster.getGateways());
    simulator.trace(() -> "fault " + fault + " groupId=" + group.getId());
    switch (fault) {
      case CRASH_WITNESS -> nodes.crashNode(witness);
      case CRASH_ALL_WITNESSES -> cluster.getWitnesses().forEach(nodes::crashNode);
      case RESTART_WITNESS ->
          nodes.crashNode(witness, 1, () -> cluster.getNetwork().redeliverRequests(witness));
      case PAUSE_WITNESS -> nodes.pauseNode(witness, drawPauseMillis());
      case PARTITION_WITNESS ->
          nodes.partitionNode(witness, drawPeers(), nodes.drawDurationMillis());
      case CHANGE_PREFERRED_WITNESS -> cluster.changePreferredWitness(group);
      case CRASH_NODE -> nodes.crashNode(node);
      case CRASH_LEADER -> nodes.crashNode(group.getLeader().getNode());
      case PAUSE_NODE ->
          nodes.pauseNode(
              simulator.drawBoolean(0.5) ? node : group.getLeader().getNode(), drawPauseMillis());
      case PAUSE_WITNESS_AND_GATEWAY -> {
        int durationMillis = drawPauseMillis();
        nodes.pauseNode(current, durationMillis);
        nodes.pauseNode(gateway, durationMillis);
      }
      case RESTART_STORAGE_BEHIND_WITNESS -> restartStorageBehindWitness(group, witness);
      case BUFFER_WRITE_IN_PAUSED_GATEWAY -> bufferWrite();
      case DELAY_WRITES -> delayWrites();
      case DELAY_UPLOAD_END -> workload.delayUploadEnd(gateway);
      case PARTITION_NODES -> nodes.partitionNode(node, drawPeers(), nodes.drawDurationMillis());
      case JUMP_CLOCK -> {
        if (node.getProcess().isRunning()) {
          node.getProcess()
              .advanceClock(simulator.drawElement(List.of(300, 4_000, 60_000, 3_600_000)));
        }
      }
      case REDELIVER_REQUESTS ->
          cluster.getNetwork().redeliverRequests(simulator.drawBoolean(0.5) ? node : current);
      case DEPOSE_LEADER -> drawReplica(group).ifPresent(group::electLeader);
      case TRANSFER_LEADERSHIP ->
          drawReplica(group)
              .ifPresent(replica -> group.getLeader().transferLeadership(replica.getSelf()));
      case PARTITION_WITNESS_FROM_LEADER -> {
        stallReplicas(group, 1_000);
        nodes.partitionNode(witness, List.of(group.getLeader().getNode()), 1_000);
      }
      case FILL_DISK -> {
        group.setDiskFull(true);
        nodes.scheduleEnd(nodes.drawDurationMillis(), () -> group.setDiskFull(false));
      }
      case STALL_REPLICAS -> stallReplicas(group, nodes.drawDurationMillis());
      case FAIL_REPLICA -> drawReplica(group).ifPresent(SimulatedReplica::injectFailure);
      case CHANGE_REPLICAS -> cluster.changeReplicas(group);
      case MOVE_RANGE -> administrator.moveRange(workload.drawKey());
      case MOVE_RANGE_AND_BACK ->
          administrator.moveRangeAndBack(simulator.drawElement(KeySpace.KEYS));
      case RAISE_GENERATION -> administrator.raiseGeneration(group);
      case REFILL_FROM_LAGGING_FOLLOWER -> {
        stallReplicas(group, 1_500);
        nodes.partitionNode(
            gateway, List.of(group.getLeader().getNode()), simulator.drawInt(500, 2_000));
      }
      case REFILL_AHEAD_OF_LEADER -> {
        SimulatedReplica leader = group.getLeader();
        nodes.partitionNode(gateway, List.of(leader.getNode()), 2_500);
        workload.raiseRate(2_500);
        nodes.scheduleEnd(simulator.drawInt(500, 1_200), () -> leader.stallApplication(1_000));
      }
      case ISOLATE_GATEWAY_WITH_LEADER -> isolateWithLeader(group, gateway, witness, List.of());
      case ISOLATE_OWNER_WITH_LEADER ->
          isolateWithLeader(group, gateway, witness, cluster.getGateways());
      case PAUSE_GATEWAY -> nodes.pauseNode(gateway, drawPauseMillis());
      case CRASH_GATEWAY -> nodes.crashNode(gateway);
      case HIDE_WITNESS_CHANGE -> hideWitnessChange(group, gateway, witness);
      case DELAY_CONFIRMATIONS -> delayConfirmations(group, gateway, witness);
      case ROTATE_CALLS -> {
        cluster.getGroups().forEach(FaultInjector::rotateCalls);
        administrator.moveRange(workload.drawKey());
      }
      case DELETE_BUCKET -> bucketDeleter.startAttempt();
    }
  }

  private static void rotateCalls(SimulatedGroup group) {
    GroupCommand rotation =
        new GroupCommand.RotateCalls(0, WriteRequest.Invocation.RETENTION_MILLIS);
    group.getLeader().propose(GroupCommand.CODEC.encode(rotation), group.getTerm());
  }

  private void restartStorageBehindWitness(SimulatedGroup group, WitnessNode witness) {
    EpochRecord record = group.getRecord();
    int restartMillis = simulator.drawInt(700, 1_500);
    nodes.pauseNode(witness, restartMillis + simulator.drawInt(1, 200));
    nodes.scheduleEnd(
        restartMillis,
        () -> {
          cluster.getStorageNodes().forEach(node -> nodes.crashNode(node, 1, () -> {}));
          administrator.requestValidation(group.getId(), record);
        });
  }

  private void isolateWithLeader(
      SimulatedGroup group,
      GatewayNode gateway,
      WitnessNode witness,
      List<GatewayNode> reachableGateways) {
    List<Node> isolated =
        List.<Node>of(gateway, group.getLeader().getNode(), witness)
            .subList(0, simulator.drawInt(2, 3));
    List<Node> others = new ArrayList<>(cluster.getNodes());
    others.removeAll(isolated);
    List<Node> peers = new ArrayList<>(others);
    peers.removeAll(reachableGateways);
    isolated.forEach(
        node -> nodes.partitionNode(node, node.equals(gateway) ? peers : others, 1_000));
    readAroundWrite(group, gateway, 300);
    if (simulator.drawBoolean(0.5)) {
      nodes.scheduleEnd(330, gateway::evictObjects);
    }
    group.getVotingReplicas().stream()
        .filter(replica -> others.contains(replica.getNode()))
        .findFirst()
        .ifPresent(group::electLeader);
  }

  private void hideWitnessChange(SimulatedGroup group, GatewayNode gateway, WitnessNode witness) {
    boolean hidesEpoch = simulator.drawBoolean(0.5);
    nodes.partitionNode(
        witness,
        hidesEpoch ? cluster.getStorageNodes() : List.of(group.getLeader().getNode()),
        1_000);
    nodes.scheduleEnd(
        1_000,
        cluster
            .getNetwork()
            .dropResponses(hidesEpoch ? MetadataRpc.DESCRIBE_GROUPS : MetadataRpc.WRITE));
    readAroundWrite(group, gateway, hidesEpoch ? 600 : 0);
  }

  private void delayConfirmations(SimulatedGroup group, GatewayNode gateway, WitnessNode witness) {
    gateway.setPolicy(GatewayNode.POLICIES.getLast());
    nodes.partitionNode(witness, cluster.getStorageNodes(), 1_000);
    nodes.scheduleEnd(
        600,
        cluster
            .getNetwork()
            .holdResponses(
                gateway,
                List.of(
                    MetadataRpc.CONFIRM,
                    MetadataRpc.DESCRIBE_GROUPS,
                    MetadataRpc.READ_LINEARIZABLE)));
    readAroundWrite(group, gateway, 250);
  }

  /**
   * {@code gateway} caches a key, another one overwrites and reads it, and then {@code gateway}
   * reads it.
   */
  private void readAroundWrite(SimulatedGroup group, GatewayNode gateway, int writeDelayMillis) {
    GatewayNode other =
        cluster.getGateways().stream()
            .filter(node -> !node.equals(gateway))
            .findFirst()
            .orElseThrow();
    KeySpace.KEYS.stream()
        .filter(key -> group.getRecord().ownsRange(KeyRange.ofKey(key)))
        .limit(2)
        .forEach(key -> {
          clients.getObject(gateway, key);
          nodes.scheduleEnd(
              writeDelayMillis,
              () -> clients.write(other, workload.createPut(key, Condition.NONE)));
          for (int delayMillis = 40; delayMillis <= 320; delayMillis *= 2) {
            nodes.scheduleEnd(
                writeDelayMillis + delayMillis,
                () -> clients.getObject(other, key).thenRun(() -> clients.getObject(gateway, key)));
          }
        });
  }

  private void bufferWrite() {
    List<GatewayNode> gateways = simulator.drawElements(cluster.getGateways(), 2);
    ObjectKey key = workload.drawKey();
    nodes.pauseNode(gateways.getFirst(), NodeFaults.LONG_PAUSE_MILLIS);
    long sentMillis = simulator.getMillis();
    Futures.onComplete(
        clients.write(gateways.getFirst(), workload.createPut(key, Condition.NONE)),
        _ -> {},
        _ ->
            simulator.countPathIf(
                simulator.getMillis() - sentMillis > WriteChecker.CLIENT_TIMEOUT_MILLIS,
                RarePath.LATE_WRITE_REJECTED));
    nodes.scheduleEnd(
        WriteChecker.CLIENT_TIMEOUT_MILLIS,
        () ->
            clients
                .write(gateways.getLast(), workload.createPut(key, Condition.NONE))
                .thenRun(() ->
                    clients.write(
                        gateways.getLast(), new Mutation.DeleteObject(key, Condition.NONE))));
  }

  /** Pauses a gateway with some writes in its sockets, for less than their lifetime. */
  private void delayWrites() {
    GatewayNode gateway = simulator.drawElement(cluster.getGateways());
    nodes.pauseNode(gateway, simulator.drawInt(200, 1_500), /* frozenMillis= */ 0);
    for (int count = 0; count < 4; count++) {
      clients.write(gateway, workload.createPut(workload.drawKey(), Condition.NONE));
    }
  }

  private void stallReplicas(SimulatedGroup group, int durationMillis) {
    for (SimulatedReplica replica : group.getVotingReplicas()) {
      if (simulator.drawBoolean(replica.equals(group.getLeader()) ? 0.1 : 0.8)) {
        replica.stallApplication(durationMillis);
        nodes.scheduleEnd(durationMillis, () -> {});
      }
    }
  }

  private Optional<SimulatedReplica> drawReplica(SimulatedGroup group) {
    List<SimulatedReplica> replicas = group.getVotingReplicas();
    return replicas.isEmpty() ? Optional.empty() : Optional.of(simulator.drawElement(replicas));
  }

  private List<? extends Node> drawPeers() {
    return switch (simulator.drawInt(0, 3)) {
      case 0 -> cluster.getNodes();
      case 1 -> cluster.getStorageNodes();
      case 2 -> cluster.getGateways();
      default -> simulator.drawElements(cluster.getNodes(), simulator.drawInt(1, 4));
    };
  }

  private int drawPauseMillis() {
    return simulator.drawBoolean(0.15) ? NodeFaults.LONG_PAUSE_MILLIS : nodes.drawDurationMillis();
  }
}
