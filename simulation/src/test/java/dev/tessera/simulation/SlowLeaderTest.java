package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The leadership of a group whose preferred replica loses CPU time to others. */
class SlowLeaderTest {
  private static final int SLOW_PERCENT = 50;
  private static final int FAST_PERCENT = 10;

  private Simulator simulator;
  private Cluster cluster;
  private SimulatedGroup group;
  private StorageNode preferred;
  private SimulatedCoordinator coordinator;

  static LongStream generateSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void leavesASlowMachineAndReturnsOnlyAfterItHasRecovered(long seed) {
    startCluster(seed);

    coordinator.setLostCpuPercent(preferred.getSelf(), SLOW_PERCENT);
    runThroughFailedTransfers(10_000, 50_000);
    assertThat(group.getLeader().getSelf()).isNotEqualTo(preferred.getSelf());

    List<NodeRef> leaders = recordLeaders();
    coordinator.setLostCpuPercent(preferred.getSelf(), (SLOW_PERCENT + FAST_PERCENT) / 2);
    simulator.runFor(60_000);
    assertThat(leaders).doesNotContain(preferred.getSelf());

    coordinator.setLostCpuPercent(preferred.getSelf(), FAST_PERCENT);
    runThroughFailedTransfers(30_000, 45_000);
    assertThat(group.getLeader().getSelf()).isEqualTo(preferred.getSelf());
    assertThat(cluster.getGroups()).map(each -> each.getLeader().getSelf()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void staysWhileAllMachinesAreEquallySlow(long seed) {
    startCluster(seed);
    List<NodeRef> leaders = recordLeaders();

    cluster
        .getStorageNodes()
        .forEach(node -> coordinator.setLostCpuPercent(node.getSelf(), SLOW_PERCENT));
    simulator.runFor(30_000);

    assertThat(leaders).allMatch(preferred.getSelf()::equals);
    assertThat(group.getLeader().getSelf()).isEqualTo(preferred.getSelf());
  }

  /** A fifth of the simulated transfers fail, and each failure adds a backoff. */
  private void runThroughFailedTransfers(int millis, int backoffMillis) {
    long failureCount = simulator.getPathCount(RarePath.LEADER_RESTARTED_IN_TERM);
    simulator.runFor(millis);
    while (failureCount++ < simulator.getPathCount(RarePath.LEADER_RESTARTED_IN_TERM)) {
      simulator.runFor(backoffMillis);
    }
  }

  private List<NodeRef> recordLeaders() {
    List<NodeRef> leaders = new ArrayList<>();
    group.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Open open) {
        leaders.add(open.leader());
      }
    });
    return leaders;
  }

  private void startCluster(long seed) {
    simulator = new Simulator(seed, false);
    cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.startFleet(1, 1, 0, KeySpace.BOUNDARIES.subList(0, 2), FixedBatchPolicy.IDLE);
    coordinator = new SimulatedCoordinator(cluster);
    coordinator.start();
    simulator.runFor(8_000);
    group = cluster.getGroup(1);
    preferred = group.getLeader().getNode();
    assertThat(preferred.getSelf()).isEqualTo(cluster.getPlacement(group).replicas().getFirst());
  }
}
