package dev.tessera.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the simulation of disks can fail, as {@link MutantTest} does for the protocol. */
@Execution(ExecutionMode.CONCURRENT)
class DiskMutantTest {
  private static final int MAX_SEED_COUNT = 300;

  private static MutatedBuild build;

  @BeforeAll
  static void compileMutants(@TempDir Path outputDirectory) throws IOException {
    build = new MutatedBuild(List.of(DiskRule.values()), outputDirectory);
  }

  @ParameterizedTest
  @EnumSource
  void findsTheViolationWithoutTheRule(DiskRule rule) {
    long seed =
        LongStream.range(0, MAX_SEED_COUNT)
            .filter(candidate ->
                String.valueOf(build.findDiskViolation(List.of(rule), candidate))
                    .startsWith(rule.violation + ":"))
            .findFirst()
            .orElseThrow(
                () -> new AssertionError("No seed below " + MAX_SEED_COUNT + " detects " + rule));
    System.out.println(rule + " violates " + rule.violation + " at seed=" + seed);
    assertThat(build.findDiskViolation(List.of(), seed)).isNull();
  }
}
