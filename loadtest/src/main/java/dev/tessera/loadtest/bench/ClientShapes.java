package dev.tessera.loadtest.bench;

import static dev.tessera.loadtest.bench.Scenarios.createUniformWorkload;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.loadtest.client.Link;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.driver.TrafficSpec;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.DeniedWriteRequest;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.MixSource;
import dev.tessera.loadtest.workload.RequestSource;
import dev.tessera.loadtest.workload.SharedKey;
import dev.tessera.loadtest.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Defines the traffic of the scenarios that have a control. A control has the same requests on
 * fast, reused connections, or lacks the noisy user.
 */
final class ClientShapes {
  private static final Duration ROUND_TRIP = Duration.ofMillis(100);
  private static final double SLOW_UPLOAD_RATE = 4_000;
  private static final double CELLULAR_UPLOAD_RATE = 40;
  private static final Duration PACKET_INTERVAL = Duration.ofMillis(4);
  private static final int MAX_IN_FLIGHT_COUNT = 4_096;
  private static final int IDLE_CONNECTION_COUNT = 15_000;

  /** Half of a gateway's idle timeout. */
  private static final double IDLE_SECONDS = 30;

  /** The idle connections open in this share of the warm-up. */
  private static final double OPENING_SHARE = 0.8;

  private static final double NEW_CONNECTION_RATE = 800;
  private static final int CONTENDING_WRITER_COUNT = 512;
  private static final int SLOW_BYTES_PER_SECOND = 1 << 20;
  private static final double SLOW_DOWNLOAD_RATE = 40;
  private static final int DOWNLOAD_BYTES = 4 << 20;

  /** The noisy user overwrites these photos, so that it stores little. */
  private static final int UPLOADED_PHOTO_COUNT = 128;

  private static final int NOISY_UPLOAD_CONNECTION_COUNT = 64;
  private static final int NOISY_CONNECTION_COUNT = 256;
  private static final int LISTED_KEY_COUNT = 20_000;
  private static final int PAGE_SIZE = 1_000;
  private static final int FEW_KEY_COUNT = 30;

  private final Scenarios scenarios;
  private final Session session;
  private final BenchSettings settings;
  private final BenchSettings.ScenarioSettings scenario;
  private final int threadCount;

  ClientShapes(Scenarios scenarios, Session session, BenchSettings settings) {
    this.scenarios = scenarios;
    this.session = session;
    this.settings = settings;
    scenario = settings.scenario();
    threadCount = Math.ceilDiv(session.getThreadCount(), 4);
  }

  List<TrafficSpec> createSlowUploads() {
    return createUploads(
        "uploads", Scenarios.VIRAL_SIZES, SLOW_UPLOAD_RATE, Link.ofBodyDelay(ROUND_TRIP));
  }

  List<TrafficSpec> createCellularUploads() {
    return createUploads(
        "cellular-uploads",
        SizeDistribution.ofSize(1 << 20),
        CELLULAR_UPLOAD_RATE,
        Link.ofPacketInterval(PACKET_INTERVAL));
  }

  private List<TrafficSpec> createUploads(
      String dataSetName, SizeDistribution sizes, double defaultRate, Link link) {
    int maxCount =
        Math.min(
            DataSetSpec.computeMaxCount(1, settings.maxLiveBytes(), sizes),
            Catalog.MAX_KEYS_PER_PREFIX);
    DataSet dataSet =
        scenarios.openDataSet(dataSetName, 1, maxCount, maxCount, scenario.nameOrder(), sizes);
    double rate = requireNonNullElse(scenario.writeRate(), defaultRate);
    Pace pace =
        new Pace(
            threadCount,
            scenarios.getConnections(MAX_IN_FLIGHT_COUNT),
            rate,
            rate,
            selectLink(link));
    return List.of(
        scenarios.createTraffic("uploads", pace, dataSet, createUniformWorkload("put=1")));
  }

  /** The writers of the control have the same link, and a key each. */
  List<TrafficSpec> createContendedKey() {
    int writerCount = scenarios.getConnections(CONTENDING_WRITER_COUNT);
    Pace pace = new Pace(threadCount, writerCount, 0, 0, Link.ofBodyDelay(ROUND_TRIP));
    if (scenario.isControl()) {
      DataSet dataSet = openUserDataSet("writers", 8 * writerCount, SizeDistribution.ofSize(4096));
      return List.of(
          scenarios.createTraffic("writers", pace, dataSet, createUniformWorkload("overwrite=1")));
    }
    SharedKey key = new SharedKey(0, session.getFindings());
    return List.of(new TrafficSpec("writers", pace, settings.retryPolicy(), _ -> key::createWrite));
  }

  /**
   * The control is a closed loop. The shape opens its connections during its warm-up, at half of
   * the control's rate.
   */
  List<TrafficSpec> createOverload(DataSet dataSet) {
    Pace main = settings.pace();
    if (scenario.isControl()) {
      Pace closedLoop = new Pace(main.threads(), main.connections(), 0);
      return List.of(scenarios.createTraffic("main", closedLoop, dataSet, settings.workload()));
    }
    int connectionCount = scenarios.getConnections(IDLE_CONNECTION_COUNT);
    double peakRate = session.getLastRate();
    return List.of(
        new TrafficSpec(
            "main",
            new Pace(
                main.threads(),
                connectionCount,
                2 * peakRate,
                peakRate / 2,
                Link.ofMinConnectionCount(connectionCount / main.threads())),
            new RetryPolicy(1, settings.retryPolicy().attemptTimeout()),
            random -> new MixSource(dataSet, settings.workload(), random)));
  }

  List<TrafficSpec> createSlowDownloads() {
    double rate = requireNonNullElse(scenario.readRate(), SLOW_DOWNLOAD_RATE);
    return List.of(
        scenarios.createTraffic(
            "downloads",
            new Pace(
                threadCount,
                scenarios.getConnections(MAX_IN_FLIGHT_COUNT),
                rate,
                rate,
                selectLink(Link.ofBandwidth(SLOW_BYTES_PER_SECOND))),
            openUserDataSet("downloads", FEW_KEY_COUNT, SizeDistribution.ofSize(DOWNLOAD_BYTES)),
            createUniformWorkload("get=1")));
  }

  List<TrafficSpec> createIdleConnections() {
    int connectionCount = scenarios.getConnections(IDLE_CONNECTION_COUNT);
    double rate = connectionCount / IDLE_SECONDS;
    double openingSeconds =
        Math.clamp(OPENING_SHARE * settings.warmUp().toMillis() / 1e3, 1, IDLE_SECONDS);
    Link link = Link.ofMinConnectionCount(Math.ceilDiv(connectionCount, threadCount));
    return createReads(
        "idle",
        new Pace(
            threadCount,
            MAX_IN_FLIGHT_COUNT,
            rate,
            connectionCount / openingSeconds,
            selectLink(link)));
  }

  List<TrafficSpec> createNewConnections() {
    double rate = requireNonNullElse(scenario.readRate(), NEW_CONNECTION_RATE);
    return createReads(
        "visitors",
        new Pace(
            threadCount,
            scenarios.getConnections(MAX_IN_FLIGHT_COUNT),
            rate,
            rate,
            selectLink(Link.WITHOUT_REUSE)));
  }

  private List<TrafficSpec> createReads(String name, Pace pace) {
    DataSet dataSet = openUserDataSet(name, FEW_KEY_COUNT, Scenarios.VIRAL_SIZES);
    return List.of(scenarios.createTraffic(name, pace, dataSet, createUniformWorkload("get=1")));
  }

  /** The user has a session of its own, and sends its next request at once after a rejection. */
  List<TrafficSpec> createNoisyUser() {
    // The control preloads too, so that both phases see the same stored data. A state file keeps a
    // data set by its name, so each shape of one has its own.
    DataSet dataSet =
        switch (scenario.kind()) {
          case NOISY_LISTINGS ->
              openUserDataSet(
                  "noisy-listings",
                  Math.min(LISTED_KEY_COUNT, settings.dataSet().initialCount()),
                  SizeDistribution.ofSize(100));
          case NOISY_DOWNLOADS ->
              openUserDataSet("noisy-downloads", FEW_KEY_COUNT, Scenarios.PHOTO_SIZES);
          case NOISY_UPLOADS ->
              openUserDataSet(
                  "noisy-uploads", UPLOADED_PHOTO_COUNT, SizeDistribution.ofSize(1 << 20));
          default -> openUserDataSet("noisy", 1, Scenarios.VIRAL_SIZES);
        };
    session.obtainSessions("noisy", dataSet, 1);
    String mix =
        switch (scenario.kind()) {
          case NOISY_LISTINGS -> "list=1";
          case NOISY_UPLOADS -> "overwrite=1";
          default -> "get=1";
        };
    Workload workload = new Workload(Mix.parse(mix), 0, 0, 0, PAGE_SIZE);
    Function<RandomGenerator, RequestSource> sourceFactory =
        scenario.kind() == Scenario.NOISY_DENIED_PUTS
            ? random -> () -> new DeniedWriteRequest(dataSet, random.nextLong())
            : random -> new MixSource(dataSet, workload, random);
    Pace pace =
        new Pace(
            threadCount,
            scenarios.getConnections(
                scenario.kind() == Scenario.NOISY_UPLOADS
                    ? NOISY_UPLOAD_CONNECTION_COUNT
                    : NOISY_CONNECTION_COUNT),
            0);
    return scenario.isControl()
        ? List.of()
        : List.of(
            new TrafficSpec(
                "noisy",
                pace,
                new RetryPolicy(1, settings.retryPolicy().attemptTimeout()),
                sourceFactory));
  }

  /** Returns a data set of one prefix that does not grow. */
  private DataSet openUserDataSet(String name, int keyCount, SizeDistribution sizes) {
    return scenarios.openDataSet(
        name, keyCount, keyCount, keyCount, DataSetSpec.NameOrder.ASCENDING, sizes);
  }

  private Link selectLink(Link shape) {
    return scenario.isControl() ? Link.FAST : shape;
  }
}
