package dev.tessera.node;

import dev.tessera.blob.BlobSettings;
import dev.tessera.command.config.Converters;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The settings of a storage node's blob service. */
final class BlobOptions {
  @Option(
      names = "--max-blob-size",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description =
          "Limit on the space of the blobs on each disk. Default: the file system's size.")
  @Nullable Long maxBlobBytes;

  @Option(
      names = "--repair-rate",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      showDefaultValue = Visibility.NEVER,
      description = "Bytes per second that each disk copies from other replicas. Default: 128MiB.")
  long repairBytesPerSecond = BlobSettings.DEFAULTS.repairBytesPerSecond();

  @Option(
      names = "--scrub-rate",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "Bytes per second at which each disk's blobs are verified, and sorted by volume. Default: 32MiB.")
  long scrubBytesPerSecond = BlobSettings.DEFAULTS.scrubBytesPerSecond();

  @Option(
      names = "--scrub-interval",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = Visibility.NEVER,
      description = "Pause between two verifications of all blobs. Default: 24h.")
  Duration scrubInterval = Duration.ofMillis(BlobSettings.DEFAULTS.scrubIntervalMillis());

  @Option(
      names = "--orphan-interval",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = Visibility.NEVER,
      description = "Pause between two searches for blobs of failed uploads. Default: 5m.")
  Duration orphanInterval = Duration.ofMillis(BlobSettings.DEFAULTS.orphanIntervalMillis());

  BlobSettings createSettings(long cacheBytes) {
    BlobSettings defaults = BlobSettings.DEFAULTS;
    return new BlobSettings(
        cacheBytes,
        Objects.requireNonNullElse(maxBlobBytes, defaults.maxDiskBytes()),
        defaults.segmentBytes(),
        repairBytesPerSecond,
        scrubBytesPerSecond,
        scrubInterval.toMillis(),
        orphanInterval.toMillis(),
        defaults.graceMillis());
  }
}
