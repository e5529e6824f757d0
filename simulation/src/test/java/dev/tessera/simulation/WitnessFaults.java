package dev.tessera.simulation;

import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.List;

/** Checks that a witness without confirmations is replaced only if another would get them. */
final class WitnessFaults {
  /** Longer than the handovers to the preferred replica and witness of a new group. */
  private static final int SETTLING_MILLIS = 6_000;

  private static final int VALIDATION_PERIOD_MILLIS = 20;
  private static final int STALL_COUNT = 3;
  private static final int STALL_PERIOD_MILLIS = 2_000;
  private static final int PARTITION_MILLIS = 5_000;

  /** The longest timeout of the witness's detector, and the leader's polls. */
  private static final int REPLACEMENT_LIMIT_MILLIS = 1_700;

  private final Cluster cluster;
  private final Simulator simulator;
  private final NodeFaults nodes;
  private final SimulatedGroup group;
  private boolean isValidating = true;

  WitnessFaults(Cluster cluster, NodeFaults nodes) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.nodes = nodes;
    this.group = simulator.drawElement(cluster.getGroups());
  }

  void injectFaults() {
    GatewayNode gateway = cluster.getGateways().getFirst();
    Scheduler thread = gateway.getProcess().getServerThread();
    sendValidations(thread, gateway.createClient(thread));
    simulator.runFor(SETTLING_MILLIS);
    stallLastMajority();
    cutOffWitness();
    isValidating = false;
  }

  /** One follower is lost, and the other stalls repeatedly, as after the loss of a zone. */
  private void stallLastMajority() {
    NodeRef witness = getWitness();
    StorageNode lost = simulator.drawElement(listFollowers());
    nodes.pauseNode(lost, STALL_COUNT * STALL_PERIOD_MILLIS);
    for (int stall = 0; stall < STALL_COUNT; stall++) {
      nodes.pauseNode(
          listFollowers().stream().filter(node -> !node.equals(lost)).findFirst().orElseThrow(),
          simulator.drawInt(100, 700));
      simulator.runFor(STALL_PERIOD_MILLIS);
      if (!getWitness().equals(witness)) {
        simulator.reportViolation(
            Invariant.LIVENESS, "groupId=" + group.getId() + " has replaced a working witness");
      }
    }
    simulator.runFor(STALL_PERIOD_MILLIS);
  }

  /** The witness reaches only the leader. */
  private void cutOffWitness() {
    NodeRef witness = getWitness();
    nodes.partitionNode(cluster.findNode(witness), listFollowers(), PARTITION_MILLIS);
    simulator.runFor(REPLACEMENT_LIMIT_MILLIS);
    if (getWitness().equals(witness)) {
      simulator.reportViolation(
          Invariant.P4_FAILOVER, "groupId=" + group.getId() + " has kept a cut-off witness");
    }
    simulator.runFor(PARTITION_MILLIS);
  }

  /** A witness suspects only the replicas that it calls, and gateways may confirm by themselves. */
  private void sendValidations(Scheduler thread, RpcClient client) {
    if (isValidating) {
      String address = getWitness().address();
      var request =
          new WitnessRpc.ValidateRequest(group.getId(), group.getRecord().epoch(), new int[0]);
      thread.execute(() -> client.call(address, WitnessRpc.VALIDATE, request, 1_000));
      simulator.scheduleWithin(
          VALIDATION_PERIOD_MILLIS,
          VALIDATION_PERIOD_MILLIS,
          () -> sendValidations(thread, client));
    }
  }

  private NodeRef getWitness() {
    return group.getRecord().witness().node();
  }

  private List<StorageNode> listFollowers() {
    return group.getVotingReplicas().stream()
        .filter(replica -> !replica.equals(group.getLeader()))
        .map(SimulatedReplica::getNode)
        .toList();
  }
}
