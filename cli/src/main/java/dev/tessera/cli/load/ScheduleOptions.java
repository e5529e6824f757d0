package dev.tessera.cli.load;

import dev.tessera.loadtest.bench.BenchSettings;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The wall-clock times at which several generators start their phases together. */
final class ScheduleOptions {
  /** Lets the requests of one phase end before the warm-up of the next. */
  private static final Duration PAUSE_BETWEEN_PHASES = Duration.ofSeconds(2);

  private static final Duration MAX_DISTANCE = Duration.ofDays(1);

  @Option(
      names = "--preload-at",
      paramLabel = "SECONDS",
      converter = TimeConverter.class,
      description = "Start the preload at this Unix time.")
  @Nullable Instant preloadTime;

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      converter = TimeConverter.class,
      description =
          "Start the first warm-up at this Unix time, and each later one 2 s after the previous phase's end.")
  @Nullable Instant startTime;

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      Instant time =
          text.matches("\\d{1,12}") ? Instant.ofEpochSecond(Long.parseLong(text)) : Instant.EPOCH;
      if (Duration.between(Instant.now(), time).abs().compareTo(MAX_DISTANCE) > 0) {
        throw new TypeConversionException(
            "'" + text + "' is not a Unix time in seconds within a day of now");
      }
      return time;
    }
  }

  /** Returns the start of the warm-up of a measured phase, or null if it starts when it can. */
  @Nullable Instant computeWarmUpTime(int phaseIndex, BenchSettings settings) {
    return startTime == null
        ? null
        : startTime.plus(
            settings
                .warmUp()
                .plus(settings.duration())
                .plus(PAUSE_BETWEEN_PHASES)
                .multipliedBy(phaseIndex));
  }
}
