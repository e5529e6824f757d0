package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobErasureSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 20);

  @Test
  void noStoreReportsAnEarlyTime(@TempDir Path directory) throws IOException {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      Path seedDirectory = Files.createDirectory(directory.resolve("seed-" + seed));
      assertThat(BlobErasureSimulation.findViolation(seed, seedDirectory))
          .as("seed=%d", seed)
          .isNull();
      DurableFiles.deleteDirectory(seedDirectory);
    }
  }
}
