package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run. {@code dataSet}, {@code workload} and {@code pace} describe the main
 * traffic; a scenario derives its own traffic from them and from {@code scenario}.
 */
public record BenchSettings(
    DataSetSpec dataSet,
    Workload workload,
    Pace pace,
    RetryPolicy retryPolicy,
    Duration warmUp,
    Duration duration,
    long maxLiveBytes,
    ScenarioSettings scenario) {

  /**
   * The parameters of a scenario's own traffic. Null selects the scenario's default.
   *
   * @param includesMainTraffic whether the main traffic runs beside it
   * @param isControl see {@link Scenario#hasControl}
   */
  public record ScenarioSettings(
      Scenario kind,
      @Nullable Double writeRate,
      @Nullable Double warmUpWriteRate,
      @Nullable Double readRate,
      @Nullable Integer connections,
      DataSetSpec.NameOrder nameOrder,
      long multipartBytes,
      boolean includesMainTraffic,
      boolean isControl) {
    /** Returns the settings of each measured phase: the control, if there is one, and these. */
    public List<ScenarioSettings> listPhases() {
      return kind.hasControl()
          ? List.of(
              new ScenarioSettings(
                  kind,
                  writeRate,
                  warmUpWriteRate,
                  readRate,
                  connections,
                  nameOrder,
                  multipartBytes,
                  includesMainTraffic,
                  true),
              this)
          : List.of(this);
    }
  }
}
