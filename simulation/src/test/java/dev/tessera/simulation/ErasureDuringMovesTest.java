package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.ErasureRow;
import dev.tessera.rpc.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ErasureDuringMovesTest {
  private static final int DURATION_MILLIS = 300_000;
  private static final int MOVE_INTERVAL_MILLIS = 500;

  private final Simulator simulator = new Simulator(1, false);
  private final Cluster cluster =
      new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
  private Administrator administrator;
  private long startMillis;

  @BeforeEach
  void startCluster() {
    ReadChecker reads = new ReadChecker(simulator);
    WriteChecker writes = new WriteChecker(cluster, reads);
    Clients clients = new Clients(cluster, reads, writes);
    administrator =
        new Administrator(cluster, new Workload(cluster, clients, writes.getModel()), clients);
    cluster.enableErasure();
    cluster.start();
    simulator.runFor(8_000);
    startMillis = simulator.getMillis();
  }

  private void moveRanges(int durationMillis) {
    for (int count = 0; count < durationMillis / MOVE_INTERVAL_MILLIS; count++) {
      var key = simulator.drawElement(KeySpace.KEYS);
      if (cluster.findOwnerId(key) != 0) {
        administrator.moveIdleRange(key);
      }
      simulator.runFor(MOVE_INTERVAL_MILLIS);
    }
  }

  private void assertAllGroupsHavePassedTheStart() {
    assertThat(cluster.getGroups())
        .map(group -> ErasureRow.readFrom(group.getStore()).cleanedBeforeMillis())
        .as("the groups' erasure times")
        .allMatch(cleanedMillis -> cleanedMillis > startMillis);
  }

  @Test
  void erasesOnceTheMovesHaveEnded() {
    moveRanges(DURATION_MILLIS / 10);
    simulator.runFor(DURATION_MILLIS - DURATION_MILLIS / 10);

    assertAllGroupsHavePassedTheStart();
  }

  @Test
  @ExpectedFailure(
      value = "KI-131: each import lowers a group's time again",
      message = "the groups' erasure times")
  void erasesWhileRangesKeepMoving() {
    moveRanges(DURATION_MILLIS);

    assertAllGroupsHavePassedTheStart();
  }
}
