package dev.tessera.cli.load;

import dev.tessera.command.config.Units;
import dev.tessera.loadtest.bench.BenchSettings;
import dev.tessera.loadtest.bench.Scenario;
import dev.tessera.loadtest.workload.DataSetSpec.NameOrder;
import dev.tessera.loadtest.workload.MultipartObject;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that select a scenario and size its traffic. */
final class ScenarioOptions {
  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      converter = ScenarioConverter.class,
      defaultValue = "main",
      description =
          "main, viral, hot-object, shared-key, photos, bulk-upload, slow-clients, slow-uploads, cellular-uploads, idle-connections, new-connections, contended-key, busy-listings, partial-prefixes, previews, video-ranges, metadata-copies, slow-downloads, overload, noisy-listings, noisy-downloads, noisy-uploads, noisy-denied-puts, noisy-hot-key, multipart, recursive-list or delete-objects.")
  Scenario scenario = Scenario.MAIN;

  @Option(
      names = "--write-rate",
      paramLabel = "N",
      description =
          "Scenario writes per second; 0 runs a closed loop. Default: viral 60000, hot-object 0, shared-key 10, photos none, bulk-upload 0, slow-clients 10, slow-uploads 4000, cellular-uploads 40, busy-listings and partial-prefixes 10, metadata-copies 0.")
  @Nullable Double writeRate;

  @Option(
      names = "--warm-up-write-rate",
      paramLabel = "N",
      description =
          "Viral writes per second during the warm-up. An overload here makes the measured time show the recovery. Default: --write-rate.")
  @Nullable Double warmUpWriteRate;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      description =
          "Scenario reads per second; 0 runs a closed loop. Default: viral 5000, hot-object 100000, photos 0 unless it writes, slow-clients 10, new-connections 800, busy-listings 500, partial-prefixes 3000, previews 2000, video-ranges 5000, slow-downloads 40.")
  @Nullable Double readRate;

  @Option(
      names = "--scenario-connections",
      paramLabel = "N",
      description =
          "Limit on requests in flight for each class of scenario traffic; for idle-connections, their number.")
  @Nullable Integer connections;

  @Option(
      names = "--random-names",
      description = "Viral writes use random names, not ascending ones.")
  boolean hasRandomNames;

  @Option(
      names = "--multipart-size",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      defaultValue = "1GiB",
      description = "Size of the object of multipart and metadata-copies.")
  long multipartBytes;

  @Option(names = "--no-main", description = "Run the scenario without the main traffic.")
  boolean skipsMainTraffic;

  static final class ScenarioConverter implements ITypeConverter<Scenario> {
    @Override
    public Scenario convert(String text) {
      return Units.parseEnum(Scenario.class, text);
    }
  }

  BenchSettings.ScenarioSettings createSettings() {
    if ((writeRate != null && !(writeRate >= 0))
        || (warmUpWriteRate != null && !(warmUpWriteRate >= 0))
        || (readRate != null && !(readRate >= 0))
        || (connections != null && connections < 1)) {
      throw new IllegalArgumentException(
          "--write-rate, --warm-up-write-rate and --read-rate must not be negative, and --scenario-connections must be positive");
    }
    if (multipartBytes < 1 || multipartBytes > MultipartObject.MAX_BYTES) {
      throw new IllegalArgumentException(
          "--multipart-size must be from 1 to " + MultipartObject.MAX_BYTES + " bytes");
    }
    return new BenchSettings.ScenarioSettings(
        scenario,
        writeRate,
        warmUpWriteRate,
        readRate,
        connections,
        hasRandomNames ? NameOrder.RANDOM : NameOrder.ASCENDING,
        multipartBytes,
        !skipsMainTraffic,
        false);
  }
}
