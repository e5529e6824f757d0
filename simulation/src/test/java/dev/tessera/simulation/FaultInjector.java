package dev.tessera.simulation;

import dev.tessera.metadata.leader.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Carries out each {@link Fault}, on random targets. */
final class FaultInjector {
  private static final long ADMINISTRATION_TIMEOUT_MILLIS = 5_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final NodeFaults nodes;
  private final Workload workload;
  private final Clients clients;
  private final BucketDeleter bucketDeleter;

  FaultInjector(
      Cluster cluster,
      NodeFaults nodes,
      Workload workload,
      Clients clients,
      BucketDeleter bucketDeleter) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.nodes = nodes;
    this.workload = workload;
    this.clients = clients;
    this.bucketDeleter = bucketDeleter;
  }

  void injectFault(Fault fault) {
    SimulatedGroup group = simulator.drawElement(cluster.getGroups());
    Node node = simulator.drawElement(cluster.getNodes());
    WitnessNode current = cluster.findNode(group.getRecord().witness().node());
    // A fault of a witness must not take down the storage node that stands in for one.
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
      case STALL_REPLICAS -> stallReplicas(group);
      case FAIL_REPLICA -> drawReplica(group).ifPresent(SimulatedReplica::injectFailure);
      case CHANGE_REPLICAS -> cluster.changeReplicas(group);
      case MOVE_RANGE -> moveRange(group);
      case DELETE_BUCKET -> bucketDeleter.startAttempt();
      case RAISE_GENERATION ->
          callNode(
              group.getLeader().getSelf(),
              MetadataRpc.RAISE_GENERATION,
              new MetadataRpc.RaiseGenerationRequest(group.getId(), workload.raiseGeneration()));
    }
  }

  /** Asks the witness of {@code record} to validate, as a gateway with that old route would. */
  void requestValidation(int groupId, EpochRecord record) {
    callNode(
        record.witness().node(),
        WitnessRpc.VALIDATE,
        new WitnessRpc.ValidateRequest(
            groupId, record.epoch(), new int[WitnessRpc.ValidateRequest.HASHES_PER_READ]));
  }

  private void restartStorageBehindWitness(SimulatedGroup group, WitnessNode witness) {
    EpochRecord record = group.getRecord();
    int restartMillis = simulator.drawInt(700, 1_500);
    nodes.pauseNode(witness, restartMillis + simulator.drawInt(1, 200));
    nodes.scheduleEnd(
        restartMillis,
        () -> {
          cluster.getStorageNodes().forEach(node -> nodes.crashNode(node, 1, () -> {}));
          requestValidation(group.getId(), record);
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
                RarePath.LATE_WRITE_REFUSED));
    nodes.scheduleEnd(
        WriteChecker.CLIENT_TIMEOUT_MILLIS,
        () ->
            clients
                .write(gateways.getLast(), workload.createPut(key, Condition.NONE))
                .thenRun(() ->
                    clients.write(
                        gateways.getLast(), new Mutation.DeleteObject(key, Condition.NONE))));
  }

  private void stallReplicas(SimulatedGroup group) {
    for (SimulatedReplica replica : group.getVotingReplicas()) {
      if (simulator.drawBoolean(replica.equals(group.getLeader()) ? 0.1 : 0.8)) {
        int durationMillis = nodes.drawDurationMillis();
        replica.stallApplication(durationMillis);
        nodes.scheduleEnd(durationMillis, () -> {});
      }
    }
  }

  /** Moves all or part of an owned range. A move next to a range of the destination is a merge. */
  private void moveRange(SimulatedGroup source) {
    if (source.getRecord().ranges().isEmpty()) {
      return;
    }
    KeyRange owned = simulator.drawElement(source.getRecord().ranges()).range();
    List<ObjectKey> positions =
        new ArrayList<>(List.of(owned.start(), owned.start(), owned.end(), owned.end()));
    KeySpace.BOUNDARIES.stream().filter(owned::contains).forEach(positions::add);
    List<ObjectKey> bounds = simulator.drawElements(positions, 2).stream().sorted().toList();
    KeyRange range = new KeyRange(bounds.getFirst(), bounds.getLast());
    int destinationId =
        (source.getId() + simulator.drawInt(0, cluster.getGroups().size() - 2))
                % cluster.getGroups().size()
            + 1;
    workload.sendWriteBurst();
    callNode(
        source.getLeader().getSelf(),
        MoveRpc.MOVE_RANGE,
        new MoveRpc.MoveRequest(source.getId(), range.isEmpty() ? owned : range, destinationId));
  }

  private <Q> void callNode(NodeRef target, RpcMethod<Q, ?> method, Q request) {
    GatewayNode sender = simulator.drawElement(cluster.getGateways());
    Scheduler thread = sender.getProcess().getServerThread();
    thread.execute(() ->
        sender
            .createClient(thread)
            .call(target.address(), method, request, ADMINISTRATION_TIMEOUT_MILLIS));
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
