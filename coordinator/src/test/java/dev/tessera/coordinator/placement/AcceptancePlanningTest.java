package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.AcceptanceTerms;
import org.junit.jupiter.api.Test;

class AcceptancePlanningTest extends PlannerFixture {
  @Test
  void mapRecordsTheLatestAcceptance() {
    formCluster(3, 3);
    cluster.storage.term = AcceptanceTerms.computeNextTerm(1, 500);

    assertAcceptanceNumber(500);

    cluster.storage.term = 1;
    assertAcceptanceNumber(500);
  }

  private void assertAcceptanceNumber(long expected) {
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups())
        .isNotEmpty()
        .allMatch(group -> group.acceptanceNumber() == expected);
  }
}
