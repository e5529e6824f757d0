package dev.tessera.loadtest.bench;

import static dev.tessera.loadtest.bench.Scenarios.createUniformWorkload;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.driver.TrafficSpec;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.FirstPageSource;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.MultipartObject;
import dev.tessera.loadtest.workload.Workload;
import java.util.List;

/**
 * Defines the scenarios whose requests a store may serve with needless work. A control has similar
 * requests that are easy to serve, so the two phases compare by their CPU time.
 */
final class ContentShapes {
  private static final int CONNECTION_COUNT = 256;
  private static final double WRITE_RATE = 10;
  private static final int PAGE_SIZE = 1_000;
  private static final int LISTED_KEY_COUNT = 20_000;
  private static final int KEYS_PER_SMALL_PREFIX = 100;
  private static final int PREVIEW_COUNT = 200;
  private static final int RANGE_COUNT = 256;
  private static final int RANGE_BYTES = 16 << 10;
  private static final int VIDEO_BYTES = 64 << 20;
  private static final int SMALL_COPY_BYTES = 4 << 10;

  private final Scenarios scenarios;
  private final Session session;
  private final BenchSettings settings;
  private final BenchSettings.ScenarioSettings scenario;

  ContentShapes(Scenarios scenarios, Session session, BenchSettings settings) {
    this.scenarios = scenarios;
    this.session = session;
    this.settings = settings;
    scenario = settings.scenario();
  }

  /** The control has no writes. */
  List<TrafficSpec> createBusyListings() {
    DataSet dataSet = openListedDataSet(LISTED_KEY_COUNT);
    TrafficSpec listings =
        scenarios.createTraffic(
            "listings",
            createReadPace(500),
            dataSet,
            new Workload(Mix.parse("list=1"), 0, 0, 0, PAGE_SIZE));
    return scenario.isControl() ? List.of(listings) : List.of(listings, createOverwrites(dataSet));
  }

  /** The prefixes of the control end in a slash. */
  List<TrafficSpec> createPartialPrefixes() {
    DataSet dataSet = openListedDataSet(KEYS_PER_SMALL_PREFIX);
    return List.of(
        new TrafficSpec(
            "listings",
            createReadPace(3_000),
            settings.retryPolicy(),
            random -> new FirstPageSource(dataSet, PAGE_SIZE, !scenario.isControl(), random)),
        createOverwrites(dataSet));
  }

  /** The objects of the control have 250 KiB. */
  List<TrafficSpec> createPreviews() {
    int kibibytes = scenario.isControl() ? 250 : 300;
    return createGets("previews-" + kibibytes, PREVIEW_COUNT, kibibytes << 10, 2_000);
  }

  /** The control reads whole objects of a range's size. */
  List<TrafficSpec> createVideoRanges() {
    double defaultRate = 5_000;
    if (scenario.isControl()) {
      return createGets("thumbnails", RANGE_COUNT, RANGE_BYTES, defaultRate);
    }
    MultipartObject video = scenarios.uploadMultipartObject("video", VIDEO_BYTES);
    // An odd spacing lets some ranges cross the boundaries of a store's blocks.
    long spacingBytes = VIDEO_BYTES / RANGE_COUNT - 1_001;
    return List.of(
        new TrafficSpec(
            "ranges",
            createReadPace(defaultRate),
            settings.retryPolicy(),
            random ->
                () ->
                    video.createDownload(spacingBytes * random.nextInt(RANGE_COUNT), RANGE_BYTES)));
  }

  /** The object of the control has 4 KiB. */
  List<TrafficSpec> createMetadataCopies() {
    MultipartObject object =
        scenario.isControl()
            ? scenarios.uploadMultipartObject("small-copy", SMALL_COPY_BYTES)
            : scenarios.uploadMultipartObject("large-copy", scenario.multipartBytes());
    return List.of(
        new TrafficSpec(
            "copies",
            new Pace(1, 1, requireNonNullElse(scenario.writeRate(), 0.0)),
            settings.retryPolicy(),
            _ -> object::createSelfCopy));
  }

  private DataSet openListedDataSet(int keysPerPrefix) {
    int keyCount = Math.min(LISTED_KEY_COUNT, settings.dataSet().initialCount());
    return openFixedDataSet(
        "listed-" + keysPerPrefix, keyCount, Math.min(keyCount, keysPerPrefix), 100);
  }

  private TrafficSpec createOverwrites(DataSet dataSet) {
    return scenarios.createTraffic(
        "writes",
        new Pace(1, CONNECTION_COUNT, requireNonNullElse(scenario.writeRate(), WRITE_RATE)),
        dataSet,
        createUniformWorkload("overwrite=1"));
  }

  private List<TrafficSpec> createGets(
      String name, int keyCount, int sizeBytes, double defaultRate) {
    return List.of(
        scenarios.createTraffic(
            name,
            createReadPace(defaultRate),
            openFixedDataSet(name, keyCount, keyCount, sizeBytes),
            createUniformWorkload("get=1")));
  }

  private DataSet openFixedDataSet(String name, int keyCount, int keysPerPrefix, int sizeBytes) {
    return scenarios.openDataSet(
        name,
        keyCount,
        keyCount,
        keysPerPrefix,
        DataSetSpec.NameOrder.ASCENDING,
        SizeDistribution.ofSize(sizeBytes));
  }

  private Pace createReadPace(double defaultRate) {
    return new Pace(
        Math.ceilDiv(session.getThreadCount(), 2),
        scenarios.getConnections(CONNECTION_COUNT),
        requireNonNullElse(scenario.readRate(), defaultRate));
  }
}
