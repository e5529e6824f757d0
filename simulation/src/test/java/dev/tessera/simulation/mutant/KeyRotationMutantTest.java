package dev.tessera.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.simulation.Invariant;
import dev.tessera.simulation.KeyRotationSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the {@link KeyRotationSimulation} with all rules, and without each one. */
class KeyRotationMutantTest {
  private static final int SEED_COUNT = 50;

  private static MutatedBuild build;

  @BeforeAll
  static void compileMutants(@TempDir Path outputDirectory) throws IOException {
    build = new MutatedBuild(List.of(KeyRotationRule.values()), outputDirectory);
  }

  @Test
  void findsNoViolationWithAllRules() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(KeyRotationSimulation.findViolation(seed)).as("seed=%d", seed).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void findsTheViolationWithoutTheRule(KeyRotationRule rule) {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .mapToObj(seed -> build.findKeyRotationViolation(List.of(rule), seed))
                .anyMatch(violation ->
                    violation != null && violation.startsWith(Invariant.CORRECT_RESULT + ":")))
        .isTrue();
  }
}
