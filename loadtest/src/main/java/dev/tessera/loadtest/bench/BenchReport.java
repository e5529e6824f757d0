package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.driver.PhaseReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run.
 *
 * @param error why the run is incomplete, or null
 */
public record BenchReport(long violations, @Nullable String error, List<PhaseReport> phases) {
  static BenchReport of(List<PhaseReport> phases, @Nullable String error) {
    return new BenchReport(
        phases.stream().mapToLong(phase -> phase.findings().countViolations()).sum(),
        error,
        List.copyOf(phases));
  }

  public Optional<PhaseReport> findPhase(String name) {
    return phases.stream().filter(phase -> phase.name().equals(name)).findFirst();
  }
}
