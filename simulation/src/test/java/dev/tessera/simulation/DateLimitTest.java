package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.metadata.GroupStatus;
import org.junit.jupiter.api.Test;

/** A read that a follower's limit would overtake is too rare for the random scenarios. */
class DateLimitTest {
  @Test
  void onlyTheLeaderReportsTheLimitOfAnIdleGroupAsItRises() {
    Simulator simulator = new Simulator(0, false);
    Cluster cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    // Clocks start at up to 1,000 s below zero.
    cluster.getStorageNodes().forEach(node -> node.getProcess().advanceClock(2_000_000));
    simulator.runFor(8_000);
    SimulatedGroup group = cluster.getGroup(1);
    long earlierMillis = group.getState().dateLimitMillis();
    simulator.runFor(2_000);

    assertThat(group.getVotingReplicas()).hasSize(3);
    for (SimulatedReplica replica : group.getVotingReplicas()) {
      GroupStatus status =
          replica.getNode().getMetadataService().describeGroups().stream()
              .filter(described -> described.groupId() == group.getId())
              .findAny()
              .orElseThrow();
      if (replica.equals(group.getLeader())) {
        assertThat(status.dateLimitMillis()).isGreaterThan(earlierMillis + 1_000);
      } else {
        assertThat(status.dateLimitMillis()).isZero();
      }
    }
  }
}
