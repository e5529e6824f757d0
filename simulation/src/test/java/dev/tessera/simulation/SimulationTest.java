package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs seeds. System properties select them; see docs/simulation.md. */
class SimulationTest {
  private static final int QUICK_SEED_COUNT = 400;
  private static final int MAX_REPORTED_FAILURE_COUNT = 20;

  @Test
  void keepsEveryInvariantAndReachesEveryRarePath() throws Exception {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    int seedCount = Integer.getInteger("simulation.seedCount", QUICK_SEED_COUNT);
    boolean tracing = Boolean.getBoolean("simulation.trace");
    Map<RarePath, Long> pathCounts = new EnumMap<>(RarePath.class);
    Map<Long, InvariantViolation> violations = new TreeMap<>();
    Consumer<Simulation.Result> recordResult =
        result -> {
          synchronized (pathCounts) {
            result.pathCounts().forEach((path, count) -> pathCounts.merge(path, count, Long::sum));
            if (result.violation() != null) {
              violations.put(result.seed(), result.violation());
              System.out.println(
                  "seed="
                      + result.seed()
                      + " scenario="
                      + result.scenario()
                      + " "
                      + result.violation().getMessage());
            }
          }
        };
    try (ExecutorService threads =
        Executors.newFixedThreadPool(Integer.getInteger("simulation.threadCount", 2))) {
      CompletableFuture.allOf(
              LongStream.range(firstSeed, firstSeed + seedCount)
                  .mapToObj(seed ->
                      CompletableFuture.runAsync(
                          () -> runSeed(seed, tracing).forEach(recordResult), threads))
                  .toArray(CompletableFuture<?>[]::new))
          .get();
    }
    System.out.println("seedCount=" + seedCount + " violationCount=" + violations.size());
    pathCounts.forEach((path, count) -> System.out.printf("%,14d %s%n", count, path));
    if (!violations.isEmpty()) {
      throw new AssertionError(
          violations.entrySet().stream()
              .limit(MAX_REPORTED_FAILURE_COUNT)
              .map(entry -> "seed=" + entry.getKey() + " " + entry.getValue().getMessage())
              .collect(Collectors.joining("\n")),
          violations.values().iterator().next());
    }
    if (seedCount >= QUICK_SEED_COUNT) {
      assertThat(pathCounts)
          .allSatisfy((path, count) -> assertThat(count).as(path.name()).isPositive());
    }
  }

  @Test
  void reproducesEveryMessageFromTheSeed() {
    Set<Long> digests = new HashSet<>();
    for (long seed = 0; seed < 10; seed++) {
      for (Scenario scenario : Scenario.selectScenarios(seed)) {
        Simulation.Result first = Simulation.runSeed(seed, scenario, false);
        Simulation.Result second = Simulation.runSeed(seed, scenario, false);
        assertThat(second.digest()).as("seed=%d", seed).isEqualTo(first.digest());
        assertThat(second.pathCounts()).as("seed=%d", seed).isEqualTo(first.pathCounts());
        digests.add(first.digest());
      }
    }
    assertThat(digests).hasSize(Scenario.values().length);
  }

  private static List<Simulation.Result> runSeed(long seed, boolean tracing) {
    return Scenario.selectScenarios(seed).stream()
        .map(scenario -> Simulation.runSeed(seed, scenario, tracing))
        .toList();
  }
}
