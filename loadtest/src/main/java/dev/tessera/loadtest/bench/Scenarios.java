package dev.tessera.loadtest.bench;

import static java.util.Objects.requireNonNullElse;

import dev.tessera.loadtest.client.Link;
import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.driver.PhaseRunner;
import dev.tessera.loadtest.driver.TrafficSpec;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.DataSetSpec.NameOrder;
import dev.tessera.loadtest.workload.FiniteSource;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.MixSource;
import dev.tessera.loadtest.workload.MultipartObject;
import dev.tessera.loadtest.workload.RecursiveListSource;
import dev.tessera.loadtest.workload.SharedKey;
import dev.tessera.loadtest.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines the data sets, traffic and phases of each {@link Scenario}. */
public final class Scenarios {
  static final SizeDistribution VIRAL_SIZES = new SizeDistribution(1024, 2048, 4096, 0.4);
  private static final SizeDistribution HOT_OBJECT_SIZES = SizeDistribution.ofSize(4096);
  static final SizeDistribution PHOTO_SIZES =
      new SizeDistribution(100_000, 4_412_000, 50_000_000, 0.5);
  private static final SizeDistribution MEDIA_SIZES =
      new SizeDistribution(100_000, 4_000_000, 256_000_000, 1.5);
  private static final int SLOW_OBJECT_BYTES = 64 << 20;
  private static final int SLOW_BYTES_PER_SECOND = 32 << 10;
  private static final int FAST_OBJECT_BYTES = 3 << 20;
  private static final double SHARED_KEY_READ_SHARE = 0.2;
  private static final int VIRAL_INITIAL_COUNT = 1000;
  private static final int VIRAL_PAGE_SIZE = 100;
  private static final int PHOTO_INITIAL_COUNT = 120;
  private static final int PHOTOS_PER_PREFIX = 30;
  private static final int RECURSIVE_LIST_COUNT = 3;

  private final Session session;
  private final BenchSettings settings;
  private final BenchSettings.ScenarioSettings scenario;

  public Scenarios(Session session, BenchSettings settings) {
    this.session = session;
    this.settings = settings;
    this.scenario = settings.scenario();
  }

  /** Runs the scenario of the settings. */
  public void runScenario() {
    switch (scenario.kind()) {
      case MULTIPART -> transferMultipartObject();
      case RECURSIVE_LIST -> {
        DataSet dataSet = openMainDataSet();
        for (int index = 1; index <= RECURSIVE_LIST_COUNT; index++) {
          session.runToCompletion(
              "recursive-list-" + index, "main", 1, new RecursiveListSource(dataSet));
        }
      }
      case DELETE_OBJECTS ->
          session.runToCompletion(
              "delete-objects",
              "main",
              getConnections(8),
              FiniteSource.createFullDelete(openMainDataSet()));
      default -> runLoad();
    }
  }

  /** Preloads the data sets if necessary, and returns the scenario's continuous traffic. */
  public List<TrafficSpec> createLoadTraffic() {
    ClientShapes shapes = new ClientShapes(this, session, settings);
    ContentShapes content = new ContentShapes(this, session, settings);
    List<TrafficSpec> traffic =
        new ArrayList<>(
            switch (scenario.kind()) {
              case VIRAL -> createViralTraffic();
              case HOT_OBJECT -> createHotObjectTraffic();
              case SHARED_KEY -> createSharedKeyTraffic();
              case PHOTOS -> createPhotoTraffic();
              case BULK_UPLOAD -> createBulkUploadTraffic();
              case SLOW_CLIENTS -> createSlowClientTraffic();
              case SLOW_UPLOADS -> shapes.createSlowUploads();
              case IDLE_CONNECTIONS -> shapes.createIdleConnections();
              case NEW_CONNECTIONS -> shapes.createNewConnections();
              case OVERLOAD -> shapes.createOverload(openMainDataSet());
              case CELLULAR_UPLOADS -> shapes.createCellularUploads();
              case CONTENDED_KEY -> shapes.createContendedKey();
              case SLOW_DOWNLOADS -> shapes.createSlowDownloads();
              case BUSY_LISTINGS -> content.createBusyListings();
              case PARTIAL_PREFIXES -> content.createPartialPrefixes();
              case PREVIEWS -> content.createPreviews();
              case VIDEO_RANGES -> content.createVideoRanges();
              case METADATA_COPIES -> content.createMetadataCopies();
              case NOISY_LISTINGS,
                  NOISY_DOWNLOADS,
                  NOISY_UPLOADS,
                  NOISY_DENIED_PUTS,
                  NOISY_HOT_KEY ->
                  shapes.createNoisyUser();
              case MAIN, MULTIPART, RECURSIVE_LIST, DELETE_OBJECTS -> List.of();
            });
    if (traffic.isEmpty()
        || (scenario.includesMainTraffic()
            && scenario.kind() != Scenario.SHARED_KEY
            && scenario.kind() != Scenario.OVERLOAD)) {
      traffic.addFirst(
          createTraffic("main", settings.pace(), openMainDataSet(), settings.workload()));
    }
    return traffic;
  }

  private DataSet openMainDataSet() {
    DataSet dataSet = session.openDataSet("main", settings.dataSet());
    session.obtainSessions("main", dataSet, session.getMinSessionCount());
    return dataSet;
  }

  private void runLoad() {
    List<TrafficSpec> traffic = createLoadTraffic();
    if (settings.duration().isPositive()) {
      session.runTimedPhase(
          scenario.isControl() ? Session.CONTROL_PHASE : Session.LOAD_PHASE,
          traffic,
          settings.warmUp(),
          () -> PhaseRunner.completeAfter(settings.duration()));
    }
  }

  private List<TrafficSpec> createViralTraffic() {
    int maxCount =
        Math.min(
            DataSetSpec.computeMaxCount(VIRAL_INITIAL_COUNT, settings.maxLiveBytes(), VIRAL_SIZES),
            Catalog.MAX_KEYS_PER_PREFIX);
    DataSet dataSet =
        openDataSet(
            "viral", VIRAL_INITIAL_COUNT, maxCount, maxCount, scenario.nameOrder(), VIRAL_SIZES);
    Pace pace = createPace(4096, scenario.writeRate(), 60_000);
    double warmUpRate = requireNonNullElse(scenario.warmUpWriteRate(), pace.rate());
    return List.of(
        createTraffic(
            "viral-writes",
            new Pace(pace.threads(), pace.connections(), pace.rate(), warmUpRate),
            dataSet,
            new Workload(Mix.parse("put=85,overwrite=10,delete=5"), 0, 0.5, 0, VIRAL_PAGE_SIZE)),
        createTraffic(
            "viral-reads",
            createPace(512, scenario.readRate(), 5_000),
            dataSet,
            new Workload(
                Mix.parse("get=55,head=25,conditional-get=10,list=10"),
                settings.workload().skew(),
                0.7,
                0,
                VIRAL_PAGE_SIZE)));
  }

  private List<TrafficSpec> createHotObjectTraffic() {
    DataSet dataSet = openDataSet("hot", 1, 1, 1, NameOrder.ASCENDING, HOT_OBJECT_SIZES);
    return List.of(
        createTraffic(
            "hot-writes",
            new Pace(1, 1, requireNonNullElse(scenario.writeRate(), 0.0)),
            dataSet,
            createUniformWorkload("overwrite=1")),
        createTraffic(
            "hot-reads",
            createPace(2048, scenario.readRate(), 100_000),
            dataSet,
            createUniformWorkload("get=55,head=30,conditional-get=15")));
  }

  /** The result includes the main traffic, which sends the reads. */
  private List<TrafficSpec> createSharedKeyTraffic() {
    DataSet dataSet = openMainDataSet();
    SharedKey key = new SharedKey(SHARED_KEY_READ_SHARE, session.getFindings());
    session.sendRequest("PutObject", key.createWrite());
    return List.of(
        new TrafficSpec(
            "main",
            settings.pace(),
            settings.retryPolicy(),
            random -> new MixSource(dataSet, settings.workload(), key, random)),
        new TrafficSpec(
            "shared-writes",
            new Pace(1, 1, requireNonNullElse(scenario.writeRate(), 10.0)),
            settings.retryPolicy(),
            _ -> key::createWrite));
  }

  /**
   * Returns closed-loop downloads if no rate is set, and otherwise the traffic whose rate is set.
   */
  private List<TrafficSpec> createPhotoTraffic() {
    DataSet dataSet = openMediaDataSet("photos", PHOTO_INITIAL_COUNT, PHOTO_SIZES);
    List<TrafficSpec> traffic = new ArrayList<>();
    if (scenario.writeRate() != null) {
      traffic.add(
          createTraffic(
              "photo-writes",
              createPace(32, scenario.writeRate(), 0),
              dataSet,
              createUniformWorkload("put=1")));
    }
    if (scenario.readRate() != null || traffic.isEmpty()) {
      traffic.add(
          createTraffic(
              "photo-reads",
              createPace(32, scenario.readRate(), 0),
              dataSet,
              createUniformWorkload("get=1")));
    }
    return traffic;
  }

  private List<TrafficSpec> createBulkUploadTraffic() {
    return List.of(
        createTraffic(
            "uploads",
            createPace(128, scenario.writeRate(), 0),
            openMediaDataSet("media", 1, MEDIA_SIZES),
            createUniformWorkload("put=1")));
  }

  private List<TrafficSpec> createSlowClientTraffic() {
    Pace slowPace =
        new Pace(
            Math.ceilDiv(session.getThreadCount(), 4),
            getConnections(5_000),
            0,
            0,
            Link.ofBandwidth(SLOW_BYTES_PER_SECOND));
    SizeDistribution slowSizes = SizeDistribution.ofSize(SLOW_OBJECT_BYTES);
    // A key has one writer at a time, so this data set cannot follow the limit on live bytes.
    DataSet uploads =
        openDataSet(
            "slow-uploads",
            1,
            2 * slowPace.connections(),
            PHOTOS_PER_PREFIX,
            NameOrder.ASCENDING,
            slowSizes);
    DataSet downloads = openMediaDataSet("slow-downloads", 2, slowSizes);
    DataSet fast =
        openMediaDataSet("fast", PHOTOS_PER_PREFIX, SizeDistribution.ofSize(FAST_OBJECT_BYTES));
    Workload puts = createUniformWorkload("put=1");
    Workload gets = createUniformWorkload("get=1");
    return List.of(
        createTraffic("fast-uploads", createFastPace(scenario.writeRate()), fast, puts),
        createTraffic("fast-downloads", createFastPace(scenario.readRate()), fast, gets),
        createTraffic("slow-uploads", slowPace, uploads, puts),
        createTraffic("slow-downloads", slowPace, downloads, gets));
  }

  private Pace createFastPace(@Nullable Double rate) {
    return new Pace(Math.ceilDiv(session.getThreadCount(), 2), 256, requireNonNullElse(rate, 10.0));
  }

  private DataSet openMediaDataSet(String name, int initialCount, SizeDistribution sizes) {
    int maxCount = DataSetSpec.computeMaxCount(initialCount, settings.maxLiveBytes(), sizes);
    return openDataSet(name, initialCount, maxCount, PHOTOS_PER_PREFIX, NameOrder.ASCENDING, sizes);
  }

  /** Uploads a large object below a root with {@code name}. */
  MultipartObject uploadMultipartObject(String name, long sizeBytes) {
    MultipartObject object =
        new MultipartObject(
            formatRoot(name) + "video.mp4",
            new Content(settings.dataSet().seed(), sizeBytes),
            session.getFindings());
    session.sendRequest("CreateMultipartUpload", object.createStart());
    session.runToCompletion("upload", name, getConnections(10), object.createUploads());
    session.runToCompletion("complete", name, 1, FiniteSource.of(object.createCompletion()));
    return object;
  }

  private void transferMultipartObject() {
    MultipartObject object = uploadMultipartObject("multipart", scenario.multipartBytes());
    session.runToCompletion("download", "multipart", getConnections(10), object.createDownloads());
    session.sendRequest("DeleteObject", object.createDelete());
  }

  DataSet openDataSet(
      String name,
      int initialCount,
      int maxCount,
      int keysPerPrefix,
      NameOrder order,
      SizeDistribution sizes) {
    return session.openDataSet(
        name,
        new DataSetSpec(
            formatRoot(name),
            settings.dataSet().seed(),
            initialCount,
            maxCount,
            keysPerPrefix,
            order,
            sizes));
  }

  /** Returns a sibling of the main data set's root, so that neither contains the other. */
  private String formatRoot(String name) {
    String mainRoot = settings.dataSet().root();
    return mainRoot.substring(0, mainRoot.length() - 1) + "." + name + "/";
  }

  TrafficSpec createTraffic(String name, Pace pace, DataSet dataSet, Workload workload) {
    return new TrafficSpec(
        name, pace, settings.retryPolicy(), random -> new MixSource(dataSet, workload, random));
  }

  static Workload createUniformWorkload(String mix) {
    return new Workload(Mix.parse(mix), 0, 0, 0, 1);
  }

  private Pace createPace(int defaultConnections, @Nullable Double rate, double defaultRate) {
    return new Pace(
        Math.ceilDiv(session.getThreadCount(), 2),
        getConnections(defaultConnections),
        requireNonNullElse(rate, defaultRate));
  }

  int getConnections(int defaultConnections) {
    return requireNonNullElse(scenario.connections(), defaultConnections);
  }
}
