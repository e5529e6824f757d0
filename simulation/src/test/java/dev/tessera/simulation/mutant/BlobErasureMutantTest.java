package dev.tessera.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that the simulation of blob erasure can fail, as {@link MutantTest} does for the protocol.
 */
@Execution(ExecutionMode.CONCURRENT)
class BlobErasureMutantTest {
  private static final int MAX_SEED_COUNT = 200;

  private static MutatedBuild build;

  @BeforeAll
  static void compileMutants(@TempDir Path outputDirectory) throws IOException {
    build = new MutatedBuild(List.of(BlobErasureRule.values()), outputDirectory);
  }

  @ParameterizedTest
  @EnumSource
  void findsTheViolationWithoutTheRule(BlobErasureRule rule, @TempDir Path directory)
      throws IOException {
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      String violation =
          build.findBlobErasureViolation(
              List.of(rule), seed, Files.createDirectory(directory.resolve("seed-" + seed)));
      if (violation != null && violation.startsWith(rule.violation + ":")) {
        System.out.println(rule + " violates " + rule.violation + " at seed=" + seed);
        assertThat(build.findBlobErasureViolation(List.of(), seed, directory)).isNull();
        return;
      }
    }
    throw new AssertionError("No seed below " + MAX_SEED_COUNT + " detects " + rule);
  }
}
