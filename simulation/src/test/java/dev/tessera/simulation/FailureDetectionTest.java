package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** How soon a failed witness is replaced in virtual time, and that a working one is not. */
@ParameterizedClass
@MethodSource("generateSeeds")
class FailureDetectionTest {
  /** Shorter than the timeouts of an advance and of a confirmation. */
  private static final int REPLACEMENT_LIMIT_MILLIS = 400;

  @Parameter long seed;

  private Simulator simulator;
  private Cluster cluster;
  private SimulatedGroup group;
  private WitnessNode witness;

  static LongStream generateSeeds() {
    return LongStream.range(0, 10);
  }

  @BeforeEach
  void startCluster() {
    simulator = new Simulator(seed, false);
    cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    simulator.runFor(8_000 + simulator.drawInt(0, 500));
    group = cluster.getGroup(1);
    witness = getCurrentWitness();
  }

  @Test
  void replacesPausedWitness() {
    witness.getProcess().pause();
    assertWitnessIsReplaced();
  }

  @Test
  void hostsShardOnLeaderWhenAllWitnessesArePaused() {
    cluster.getWitnesses().forEach(node -> node.getProcess().pause());
    assertWitnessIsReplaced();
    assertThat(getCurrentWitness()).isEqualTo(group.getLeader().getNode());
  }

  @Test
  void replacesWitnessThatCanOnlyReceive() {
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(witness, node));
    assertWitnessIsReplaced();
  }

  @Test
  void replacesWitnessThatReachesOnlyTheLeaderAndDoesNotReturnToIt() {
    // The first response of a peer has a longer timeout.
    sendValidation();
    simulator.runFor(100);
    cluster.getStorageNodes().stream()
        .filter(node -> !node.equals(group.getLeader().getNode()))
        .forEach(node -> cluster.getNetwork().blockLink(witness, node));
    sendValidation();
    assertWitnessIsReplaced();

    cluster.updatePlacement(group, cluster.getPlacement(group).replicas(), witness.getSelf().id());
    for (int step = 0; step < 1_000; step++) {
      simulator.runFor(10);
      assertThat(getCurrentWitness()).isNotEqualTo(witness);
    }
  }

  /** The abstract Raft log may elect another leader during a stall, so the epoch may change. */
  @Test
  void keepsWitnessWhileAllProcessesStallTogether() {
    for (int stall = 0; stall < 20; stall++) {
      cluster.getNodes().forEach(node -> node.getProcess().pause());
      simulator.runFor(simulator.drawInt(100, 400));
      cluster.getNodes().forEach(node -> node.getProcess().resume(0));
      simulator.runFor(simulator.drawInt(100, 1_000));
      assertThat(getCurrentWitness()).isEqualTo(witness);
    }
  }

  @Test
  void keepsEpochWhenClockOfLeaderJumps() {
    int epoch = group.getRecord().epoch();
    group.getLeader().getNode().getProcess().advanceClock(400);
    simulator.runFor(1_000);
    assertThat(group.getRecord().epoch()).isEqualTo(epoch);
  }

  private void sendValidation() {
    GatewayNode gateway = cluster.getGateways().getFirst();
    Scheduler thread = gateway.getProcess().getServerThread();
    RpcClient client = gateway.createClient(thread);
    var request =
        new WitnessRpc.ValidateRequest(group.getId(), group.getRecord().epoch(), new int[0]);
    thread.execute(() -> client.call(witness.getAddress(), WitnessRpc.VALIDATE, request, 1_000));
  }

  private void assertWitnessIsReplaced() {
    simulator.runFor(REPLACEMENT_LIMIT_MILLIS);
    assertThat(getCurrentWitness()).isNotEqualTo(witness);
  }

  private WitnessNode getCurrentWitness() {
    return cluster.findNode(group.getRecord().witness().node());
  }
}
