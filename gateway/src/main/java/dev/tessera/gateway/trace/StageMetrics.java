package dev.tessera.gateway.trace;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.math.BigDecimal;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the stages of one event loop's reads or writes. The sums are kept apart by the total
 * latency of their requests, so that they show the stages of typical and of slow requests.
 */
public final class StageMetrics {
  private static final Stage[] STAGES = Stage.values();

  /** 0.25, 0.375, 0.5, 0.75, 1, 1.5 ms and so on, up to 1,536 ms. */
  private static final long[] BAND_LIMIT_NANOS =
      LongStream.range(0, 26)
          .map(index -> (index % 2 == 0 ? 250_000L : 375_000L) << (index / 2))
          .toArray();

  private static final int BAND_COUNT = BAND_LIMIT_NANOS.length + 1;

  private final MeterRegistry metrics;
  private final String kind;

  // A counter is registered at its first use, because most combinations never occur.
  private final @Nullable Counter[] requestCounters = new Counter[BAND_COUNT];
  private final @Nullable Counter[] stageCounters = new Counter[BAND_COUNT * STAGES.length];

  public StageMetrics(MeterRegistry metrics, String kind) {
    this.metrics = metrics;
    this.kind = kind;
  }

  /** Counts a request whose last stage has ended. */
  public void recordTrace(RequestTrace trace) {
    int band = 0;
    while (band < BAND_LIMIT_NANOS.length && trace.getTotalNanos() > BAND_LIMIT_NANOS[band]) {
      band++;
    }
    getRequestCounter(band).increment();
    for (Stage stage : STAGES) {
      long nanos = trace.getStageNanos(stage);
      if (nanos > 0) {
        getStageCounter(band, stage).increment(nanos / 1e9);
      }
    }
  }

  private Counter getRequestCounter(int band) {
    Counter counter = requestCounters[band];
    if (counter == null) {
      counter = metrics.counter("tessera.s3.stage.requests", createTags(band));
      requestCounters[band] = counter;
    }
    return counter;
  }

  private Counter getStageCounter(int band, Stage stage) {
    int index = band * STAGES.length + stage.getIndex();
    Counter counter = stageCounters[index];
    if (counter == null) {
      counter =
          metrics.counter(
              "tessera.s3.stage.seconds", createTags(band).and("stage", stage.getLabel()));
      stageCounters[index] = counter;
    }
    return counter;
  }

  private Tags createTags(int band) {
    String limit =
        band == BAND_LIMIT_NANOS.length
            ? "+Inf"
            : BigDecimal.valueOf(BAND_LIMIT_NANOS[band], 9).stripTrailingZeros().toPlainString();
    return Tags.of("kind", kind, "band", limit);
  }
}
