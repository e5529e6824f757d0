package dev.tessera.simulation.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReconcilerSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 300);

  @Test
  void deletesOnlyGarbageAndConverges() throws InterruptedException {
    Map<String, Integer> countsByName = new TreeMap<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        ReconcilerSimulation.runSeed(seed)
            .forEach((name, count) -> countsByName.merge(name, count, Integer::sum));
      } catch (RuntimeException failure) {
        throw new AssertionError("seed=" + seed + " has failed", failure);
      }
    }

    System.out.println(countsByName);
    if (SEED_COUNT >= 300) {
      countsByName.values().removeIf(count -> count == 0);
      assertThat(countsByName).containsKeys("MOVE", "RECOVERY", "FAILED_QUERY");
      for (String decision : List.of("KEEP", "FETCH", "DELETE", "REPORT_LOST", "RETRY")) {
        assertThat(countsByName).containsKeys(decision + "_BY_INDEX", decision + "_BY_SCAN");
      }
    }
  }

  @Test
  void repeatsASeedExactly() throws InterruptedException {
    assertThat(ReconcilerSimulation.runSeed(1)).isEqualTo(ReconcilerSimulation.runSeed(1));
  }
}
