package dev.tessera.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.simulation.mutant.Rule.Area;
import dev.tessera.simulation.mutant.Rule.Mutant;
import dev.tessera.simulation.mutant.Rule.RedundantRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Shows that the simulation can fail: without a rule of the protocol, it finds the expected
 * violation.
 */
@Execution(ExecutionMode.CONCURRENT)
class MutantTest {
  /** The search stops at the first violation, usually within 20 seeds. */
  private static final int MAX_SEED_COUNT = 2_000;

  private static final int REDUNDANT_SEED_COUNT =
      Integer.getInteger("simulation.redundantSeedCount", 5);

  /** Selects mutants by the names of their rules. The default selects all. */
  private static final Pattern RULE_PATTERN =
      Pattern.compile(System.getProperty("simulation.rules", ""));

  private static final List<Area> AREAS =
      List.of(
          EpochRule.AREA,
          WitnessRule.AREA,
          ReadRule.AREA,
          PoolRule.AREA,
          LateWriteRule.AREA,
          RetryRule.AREA,
          MoveRule.AREA,
          StateRule.AREA,
          TenantRule.AREA,
          ErasureRule.AREA,
          EventRule.AREA,
          BlobRule.AREA);

  private static final List<Rule> RULES =
      AREAS.stream().flatMap(area -> area.rules().stream()).toList();

  static final List<Mutant> MUTANTS =
      AREAS.stream().flatMap(area -> area.mutants().stream()).toList();

  static final List<Mutant> SELECTED_MUTANTS =
      MUTANTS.stream()
          .filter(mutant -> RULE_PATTERN.matcher(mutant.rules().toString()).find())
          .toList();

  static final List<RedundantRule> REDUNDANT_RULES =
      AREAS.stream().flatMap(area -> area.redundantRules().stream()).toList();

  private static MutatedBuild build;

  @BeforeAll
  static void compileMutants(@TempDir Path outputDirectory) throws IOException {
    build = new MutatedBuild(RULES, outputDirectory);
  }

  @ParameterizedTest
  @FieldSource("SELECTED_MUTANTS")
  void findsTheViolationWithoutTheRule(Mutant mutant) {
    long seed =
        LongStream.range(0, MAX_SEED_COUNT)
            .filter(candidate -> {
              String violation = build.findViolation(mutant.rules(), mutant.scenario(), candidate);
              return violation != null && violation.startsWith(mutant.invariant() + ":");
            })
            .findFirst()
            .orElseThrow(
                () -> new AssertionError("No seed below " + MAX_SEED_COUNT + " detects " + mutant));

    System.out.println(mutant.rules() + " violates " + mutant.invariant() + " at seed=" + seed);
    assertThat(build.findViolation(List.of(), mutant.scenario(), seed))
        .as("seed=%d with all rules", seed)
        .isNull();
  }

  @ParameterizedTest
  @FieldSource("REDUNDANT_RULES")
  void keepsEveryInvariantWithoutARedundantRule(RedundantRule redundant) {
    for (long seed = 0; seed < REDUNDANT_SEED_COUNT; seed++) {
      assertThat(build.findViolation(List.of(redundant.rule()), redundant.scenario(), seed))
          .as("seed=%d without %s", seed, redundant)
          .isNull();
    }
  }

  @Test
  void removesEveryRuleInSomeTest() {
    assertThat(
            Stream.concat(
                MUTANTS.stream().flatMap(mutant -> mutant.rules().stream()),
                REDUNDANT_RULES.stream().map(RedundantRule::rule)))
        .containsAll(RULES);
    assertThat(RULES).extracting(Rule::name).doesNotHaveDuplicates();
  }
}
