package dev.tessera.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DiskSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 300);

  @Test
  void reportsEachLossAndRestoresEachSurvivingBlob() {
    Map<String, Integer> countsByName = new TreeMap<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        DiskSimulation.runSeed(seed)
            .forEach((name, count) -> countsByName.merge(name, count, Integer::sum));
      } catch (RuntimeException failure) {
        throw new AssertionError("seed=" + seed + " has failed: " + failure.getMessage(), failure);
      }
    }
    System.out.println(countsByName);
    if (SEED_COUNT >= 300) {
      assertThat(countsByName).containsKeys("READMISSION", "MOVE", "DESTROYED_BLOBS");
    }
  }

  @Test
  void repeatsASeedExactly() {
    assertThat(DiskSimulation.runSeed(1)).isEqualTo(DiskSimulation.runSeed(1));
  }
}
