package dev.tessera.cli.load;

import static java.util.Objects.requireNonNullElse;

import dev.tessera.command.config.Units;
import dev.tessera.loadtest.bench.BenchSettings;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.data.KeyShape;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.Workload;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of the main traffic. A command sets its own defaults before they are parsed. */
final class WorkloadOptions {
  private static final int CLOSED_LOOP_CONNECTIONS = 512;
  private static final int OPEN_LOOP_CONNECTIONS = 4096;

  /** Keeps an event loop about half busy. Less busy loops pay for a wake-up on each request. */
  private static final int RATE_PER_THREAD = 20_000;

  /** The object bytes that take as long to generate, hash and send as a small request. */
  private static final int BYTES_PER_REQUEST_COST = 16 << 10;

  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      description =
          "Requests per second, open loop; 0 runs a closed loop. With several values, bench runs a warm-up and a measured phase for each.")
  List<Double> rates = List.of(0.0);

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Limit on requests in flight. Default: "
              + CLOSED_LOOP_CONNECTIONS
              + " in a closed loop, "
              + OPEN_LOOP_CONNECTIONS
              + " in an open loop.")
  @Nullable Integer connections;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Event loops of the generator. Default: a quarter of the cores; with --rate, one for each "
              + RATE_PER_THREAD
              + " requests/s, up to half of the cores; chaos 2.")
  @Nullable Integer threads;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      defaultValue = "10s",
      description = "Checked but unmeasured load at the start.")
  Duration warmUp = Duration.ZERO;

  @Option(names = "--objects", paramLabel = "N", description = "Objects to preload.")
  int objectCount = 1_000_000;

  @Option(names = "--objects-per-prefix", paramLabel = "N", description = "Objects in each prefix.")
  int objectsPerPrefix = 30;

  @Option(
      names = "--key-shape",
      paramLabel = "NAME",
      description = "Form of the names: photo, uuid or dated.")
  KeyShape keyShape = KeyShape.PHOTO;

  @Option(
      names = "--sizes",
      paramLabel = "SIZE",
      split = ",",
      converter = Units.SizeConverter.class,
      defaultValue = "100B,4KiB,256KiB",
      description = "One object size, or MIN,MEDIAN,MAX of a log-normal distribution.")
  List<Long> sizes = List.of();

  @Option(names = "--size-sigma", paramLabel = "X", description = "Standard deviation of ln(size).")
  double sizeSigma = 1;

  @Option(
      names = "--max-live-size",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "Size of a data set at which new PUTs become overwrites. Default: bench 10GiB, chaos 30MiB.")
  long maxLiveBytes = 10L << 30;

  @Option(
      names = "--mix",
      paramLabel = "WEIGHTS",
      description = "Relative frequencies of operations.")
  String mix = Mix.MAIN;

  @Option(
      names = "--skew",
      paramLabel = "X",
      description = "Zipf exponent of object popularity; 0 is uniform.")
  double skew = 0.99;

  @Option(
      names = "--recency",
      paramLabel = "X",
      description = "Share of reads, overwrites and deletes that go to recently written keys.")
  double recency = 0.1;

  @Option(
      names = "--read-back",
      paramLabel = "X",
      description = "Share of writes that are read at once through another gateway.")
  double readBack = 0.3;

  @Option(
      names = "--missing",
      paramLabel = "X",
      description = "Share of unconditional GETs and HEADs whose name is never written.")
  double missing;

  @Option(names = "--list-page-size", paramLabel = "N", description = "The max-keys of a LIST.")
  int listPageSize = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of sizes and random choices.")
  long seed = 1;

  @Option(
      names = "--attempt-timeout",
      paramLabel = "TIME",
      converter = Units.DurationConverter.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "Time without a sent or received byte after which a request is retried. Default: bench 5s, chaos 3s.")
  Duration attemptTimeout = Duration.ofSeconds(5);

  @Option(
      names = "--max-attempts",
      paramLabel = "N",
      description = "Attempts after which a request counts as failed.")
  int maxAttempts = 5;

  @Option(
      names = "--sdk-headers",
      paramLabel = "true|false",
      arity = "0..1",
      fallbackValue = "true",
      showDefaultValue = Visibility.NEVER,
      description =
          "Send an invocation ID and an attempt number, as the AWS SDKs do. Default: bench true, chaos false.")
  boolean sendsSdkHeaders = true;

  @Option(
      names = "--bucket",
      paramLabel = "NAME",
      description =
          "Bucket, created if missing. Default: bench, followed by -versioned, -tenants and -encrypted with those options.")
  private @Nullable String bucket;

  @Option(
      names = "--versioned",
      description = "Enable the bucket's versioning for good, and also request and check versions.")
  boolean isVersioned;

  @Option(names = "--encrypted", description = "Make SSE-S3 the bucket's default encryption.")
  boolean isEncrypted;

  @Option(
      names = "--tenants",
      description =
          "Enable the bucket's tenants for good, one for each user, with a quota that none reaches.")
  private boolean hasTenants;

  @Option(
      names = "--prefix",
      paramLabel = "NAME",
      description = "Empty prefix that only this run writes. Default: a random one.")
  @Nullable String prefix;

  /** Returns defaults with few keys, so that each is rewritten during a fault, and many retries. */
  static WorkloadOptions createChaosDefaults() {
    WorkloadOptions options = new WorkloadOptions();
    options.rates = List.of(5000.0);
    options.sendsSdkHeaders = false;
    options.threads = 2;
    options.objectCount = 3000;
    options.maxLiveBytes = 30L << 20;
    options.attemptTimeout = Duration.ofSeconds(3);
    options.maxAttempts = 1000;
    return options;
  }

  String getBucket() {
    return requireNonNullElse(
        bucket,
        "bench"
            + (isVersioned ? "-versioned" : "")
            + (hasTenants ? "-tenants" : "")
            + (isEncrypted ? "-encrypted" : ""));
  }

  /** Returns the segments of a user's prefix, or 0 without {@code --tenants}. */
  int getTenantDepth() {
    return !hasTenants
        ? 0
        : prefix == null ? 2 : prefix.replaceFirst("/$", "").split("/", -1).length + 1;
  }

  /** Returns the event loops of a closed loop, such as the preload. */
  int getThreadCount() {
    return requireNonNullElse(threads, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));
  }

  private int computeMainThreadCount(double rate, SizeDistribution distribution) {
    if (threads != null || rate == 0) {
      return getThreadCount();
    }
    double sizeFactor = Math.max(1, distribution.computeMeanBytes() / BYTES_PER_REQUEST_COST);
    return Math.clamp(
        (long) Math.ceil(rate * sizeFactor / RATE_PER_THREAD),
        1,
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
  }

  /**
   * Returns the settings of each rate, after those of its control if it has one.
   *
   * @throws IllegalArgumentException if a value is out of range
   */
  List<BenchSettings> createSettings(Duration duration, BenchSettings.ScenarioSettings scenario) {
    if (rates.size() > 1 && !scenario.kind().isContinuous()) {
      throw new IllegalArgumentException("this --scenario takes only one --rate");
    }
    String root =
        requireNonNullElse(
            prefix, "run-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()));
    return rates.stream()
        .flatMap(rate ->
            scenario.listPhases().stream()
                .map(phase -> createSettings(root, rate, duration, phase)))
        .toList();
  }

  private BenchSettings createSettings(
      String root, double rate, Duration duration, BenchSettings.ScenarioSettings scenario) {
    if (isVersioned && !scenario.kind().isContinuous()) {
      throw new IllegalArgumentException(
          "--versioned needs --scenario main, viral, hot-object or photos");
    }
    if (sizes.size() != 1 && sizes.size() != 3) {
      throw new IllegalArgumentException(
          "--sizes needs SIZE or MIN,MEDIAN,MAX, but has " + sizes.size() + " values");
    }
    int[] bytes = sizes.stream().mapToInt(size -> Math.clamp(size, 0, Integer.MAX_VALUE)).toArray();
    SizeDistribution distribution =
        new SizeDistribution(bytes[0], bytes[bytes.length / 2], bytes[bytes.length - 1], sizeSigma);
    return new BenchSettings(
        new DataSetSpec(
            root.endsWith("/") ? root : root + "/",
            seed,
            objectCount,
            DataSetSpec.computeMaxCount(objectCount, maxLiveBytes, distribution),
            objectsPerPrefix,
            keyShape == KeyShape.UUID
                ? DataSetSpec.NameOrder.RANDOM
                : DataSetSpec.NameOrder.INTERLEAVED,
            distribution,
            keyShape),
        new Workload(Mix.parse(mix), skew, recency, readBack, listPageSize, missing),
        new Pace(
            computeMainThreadCount(rate, distribution),
            requireNonNullElse(
                connections, rate == 0 ? CLOSED_LOOP_CONNECTIONS : OPEN_LOOP_CONNECTIONS),
            rate),
        new RetryPolicy(maxAttempts, attemptTimeout),
        warmUp,
        duration,
        maxLiveBytes,
        scenario);
  }
}
