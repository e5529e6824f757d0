package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.Workload;
import java.time.Duration;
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
   */
  public record ScenarioSettings(
      Scenario kind,
      @Nullable Double writeRate,
      @Nullable Double warmUpWriteRate,
      @Nullable Double readRate,
      @Nullable Integer connections,
      DataSetSpec.NameOrder nameOrder,
      long multipartBytes,
      boolean includesMainTraffic) {}
}
