package dev.tessera.loadtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.loadtest.FakeS3.Defect;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.bench.BenchSettings;
import dev.tessera.loadtest.bench.BenchSettings.ScenarioSettings;
import dev.tessera.loadtest.bench.Scenario;
import dev.tessera.loadtest.bench.Scenarios;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.data.KeyShape;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport;
import dev.tessera.loadtest.driver.TrafficSpec;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.DataSetSpec.NameOrder;
import dev.tessera.loadtest.workload.FiniteSource;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.MixSource;
import dev.tessera.loadtest.workload.Operation;
import dev.tessera.loadtest.workload.PlainRequest;
import dev.tessera.loadtest.workload.Request;
import dev.tessera.loadtest.workload.SharedKey;
import dev.tessera.loadtest.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the whole generator over sockets against {@link FakeS3}. */
class BenchTest {
  private static final String WRITE_HEAVY_MIX =
      "get=30,head=20,conditional-get=20,list=10,put=6,overwrite=10,delete=4";
  private static final ScenarioSettings MAIN_SCENARIO =
      new ScenarioSettings(
          Scenario.MAIN, null, null, null, null, NameOrder.ASCENDING, 0, true, false);
  private static final int OBJECT_COUNT = 60;

  private FakeS3 store;
  private KeyShape keyShape = KeyShape.PHOTO;

  @BeforeEach
  void startStore() throws IOException {
    store = new FakeS3();
  }

  @AfterEach
  void stopStore() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_GET, STALE_READ",
    "STALE_HEAD, STALE_READ",
    "STALE_NOT_MODIFIED, STALE_READ",
    "STALE_LIST, STALE_READ",
    "LOST_WRITE, LOST_WRITE",
    "RESURRECTION, RESURRECTION",
    "NON_MONOTONIC_READ, NON_MONOTONIC_READ",
    "LIST_OMISSION, LIST_OMISSION",
    "LIST_DUPLICATE, INVALID_RESPONSE",
    "LIST_WRONG_END_TAG, INVALID_RESPONSE",
    "LIST_WITHOUT_ROOT_END_TAG, INVALID_RESPONSE",
    "CORRUPT_BODY, CORRUPT_CONTENT",
    "PRECEDING_OBJECT, CORRUPT_CONTENT",
    "APPLIED_DESPITE_SLOW_DOWN, INVALID_RESPONSE"
  })
  void reportsPlantedDefect(Defect defect, Anomaly expected) {
    BenchReport report =
        runMain(createSession(), defect, defect == Defect.NON_MONOTONIC_READ ? 1000 : 3000);

    assertThat(getLoad(report).findings().counts()).containsKey(expected);
    assertThat(report.violations()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void passesCorrectStore(KeyShape shape) {
    keyShape = shape;
    BenchReport report = runMain(createSession(), Defect.NONE, 10_000);

    assertThat(report.error()).isNull();
    assertThat(report.phases())
        .allSatisfy(phase -> assertThat(phase.findings().counts()).isEmpty());
    assertThat(getLoad(report).countFailed()).isZero();
    assertThat(getLoad(report).traffic().getFirst().operations())
        .containsOnlyKeys("get", "head", "conditional-get", "list", "put", "overwrite", "delete");
  }

  @ParameterizedTest
  @CsvSource({"STALE_GET, STALE_READ", "STALE_HEAD, STALE_READ", "CORRUPT_BODY, CORRUPT_CONTENT"})
  void reportsPlantedDefectOfSharedKey(Defect defect, Anomaly expected) {
    Session session = createSession();
    SharedKey key = new SharedKey(1, session.getFindings());
    BenchSettings settings = createSettings(MAIN_SCENARIO, 1);
    DataSet dataSet = new DataSet(settings.dataSet(), session.getFindings());
    Workload reads = new Workload(Mix.parse("get=1,head=1"), 0, 0, 0, 1);
    TrafficSpec traffic =
        new TrafficSpec(
            "main",
            new Pace(1, 1, 0),
            settings.retryPolicy(),
            random -> {
              MixSource source = new MixSource(dataSet, reads, key, random);
              return () ->
                  store.getObjects().isEmpty() || random.nextInt(4) == 0
                      ? key.createWrite()
                      : source.createRequest();
            });

    BenchReport report =
        session.runSteps(() -> {
          store.defect = defect;
          session.runLoad(List.of(traffic), Duration.ZERO, () -> awaitRequestCount(1000));
        });

    assertThat(getLoad(report).findings().counts()).containsOnlyKeys(expected);
  }

  @Test
  void sharesKeyBetweenGenerators() {
    ScenarioSettings scenario =
        new ScenarioSettings(
            Scenario.SHARED_KEY, 0.0, null, null, null, NameOrder.ASCENDING, 0, true, false);

    CompletableFuture<BenchReport> other =
        CompletableFuture.supplyAsync(() -> runScenario(scenario, "other/"));

    assertThat(List.of(runScenario(scenario), other.join()))
        .allSatisfy(report -> {
          assertThat(report.error()).isNull();
          assertThat(report.violations()).isZero();
          assertThat(getLoad(report).traffic())
              .extracting(TrafficReport::name)
              .containsExactly("main", "shared-writes");
        });
    assertThat(store.getObjects().keySet())
        .filteredOn(name -> !name.startsWith("run/") && !name.startsWith("other/"))
        .containsExactly("shared/hot.jpg");
  }

  @Test
  void countsLateWritesAsViolations() {
    BenchReport report = runMain(createSession(), Defect.UNKNOWN_OUTCOMES, 20_000);

    assertThat(getLoad(report).findings().counts()).containsOnlyKeys(Anomaly.LATE_WRITE);
    assertThat(report.violations()).isPositive();
  }

  @Test
  void countsRejectedWritesAsFailed() {
    BenchReport report = runMain(createSession(), Defect.SLOW_DOWN, 3000);

    TrafficReport traffic = getLoad(report).traffic().getFirst();
    assertThat(traffic.failed()).isPositive().isEqualTo(traffic.responses503());
    assertThat(traffic.acceptedShare()).isLessThan(1);
    assertThat(report.violations()).isZero();
  }

  @Test
  void countsListThatCoversNoKeyAsFailed() {
    BenchReport report = runMain(createSession(), Defect.EMPTY_TRUNCATED_LIST, 3000);

    assertThat(getLoad(report).traffic().getFirst().operations().get("list").failed()).isPositive();
    assertThat(report.violations()).isZero();
  }

  @Test
  void retriesOnAnotherEndpoint() {
    store.stopEndpoint(0);

    BenchReport report = runScenario(MAIN_SCENARIO);

    assertThat(report.error()).isNull();
    assertThat(getLoad(report).countFailed()).isZero();
    assertThat(getLoad(report).traffic().getFirst().failedAttempts())
        .containsOnlyKeys("connection failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void isIncompleteIfTheCheckOfOneResponseThrows(boolean throwsForBody) {
    AtomicInteger checkCount = new AtomicInteger();
    Runnable check =
        () -> {
          if (checkCount.incrementAndGet() == 1) {
            throw new NullPointerException("planted defect");
          }
        };
    Request request =
        new Request() {
          @Override
          public HttpRequest createRequest() {
            return HttpRequest.of("GET", "", "list-type=2");
          }

          @Override
          public Consumer<ByteBuffer> openBody(HttpResponse response) {
            return throwsForBody ? _ -> check.run() : null;
          }

          @Override
          public boolean onResponse(HttpResponse response) {
            check.run();
            return true;
          }

          @Override
          public Operation getOperation() {
            return Operation.OTHER;
          }

          @Override
          public String getName() {
            return "";
          }
        };
    TrafficSpec traffic =
        new TrafficSpec(
            "main",
            new Pace(1, 1, 0),
            new RetryPolicy(3, Duration.ofSeconds(30)),
            _ -> FiniteSource.of(request));
    Session session = createSession();

    BenchReport report =
        session.runSteps(
            () -> session.runLoad(List.of(traffic), Duration.ZERO, CompletableFuture::new));

    assertThat(report.error()).contains("could not check a response", "planted defect at ");
  }

  @Test
  void reportsAFailedCheckOfAnInterruptedRun() {
    Session session = createSession();
    Request request =
        new PlainRequest(
            HttpRequest.of("GET", "", "list-type=2"),
            _ -> {
              session.interrupt();
              throw new NullPointerException("planted defect");
            });
    TrafficSpec traffic =
        new TrafficSpec(
            "main",
            new Pace(1, 1, 0),
            new RetryPolicy(1, Duration.ofSeconds(30)),
            _ -> FiniteSource.of(request));

    BenchReport report =
        session.runSteps(
            () -> session.runLoad(List.of(traffic), Duration.ZERO, CompletableFuture::new));

    assertThat(report.error()).contains("could not check a response", "planted defect at ");
  }

  @Test
  void verifiesSavedStateInLaterRun(@TempDir Path directory) throws IOException {
    keyShape = KeyShape.DATED;
    Path stateFile = directory.resolve("state");
    Session first = createSession();
    runMain(first, Defect.LOST_RESPONSES, 3000);
    first.saveState(stateFile);

    Session second = createSession();
    second.loadState(stateFile);
    assertThat(stateFile).doesNotExist();
    BenchReport intact = second.runSteps(second::verifyDataSets);
    assertThat(intact.violations()).isZero();
    assertThat(intact.findPhase("verify-get").orElseThrow().countSucceeded())
        .isGreaterThan(OBJECT_COUNT);

    store.getObjects().keySet().forEach(store::loseObject);
    BenchReport damaged = second.runSteps(second::verifyDataSets);
    assertThat(
            damaged.phases().stream().flatMap(phase -> phase.findings().counts().keySet().stream()))
        .contains(Anomaly.LOST_WRITE, Anomaly.LIST_OMISSION);
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE_WITHOUT_ID, INVALID_RESPONSE, PUT returned x-amz-version-id=''",
    "READ_WITHOUT_ID, INVALID_RESPONSE, a read of",
    "READ_WITH_PREVIOUS_ID, INVALID_RESPONSE, with an ID that no write of it explains",
    "VERSION_NOT_FOUND, LOST_WRITE, returned 404",
    "VERSION_WITH_OTHER_ID, INVALID_RESPONSE, returned 200 with x-amz-version-id",
    "VERSION_WITH_CORRUPT_BODY, CORRUPT_CONTENT, ETag or body",
    "REMOVAL_WITHOUT_ID, INVALID_RESPONSE, DELETE of",
    "REMOVED_VERSION_READABLE, RESURRECTION, found it after its permanent deletion",
    "REMOVED_VERSION_LISTED, RESURRECTION, ListObjectVersions has",
    "LIST_OMISSION, LIST_OMISSION, omits",
    "LIST_DUPLICATE, INVALID_RESPONSE, repeats or misorders",
    "LIST_WRONG_END_TAG, INVALID_RESPONSE, unbalanced XML tag",
    "LIST_OLDEST_FIRST, INVALID_RESPONSE, repeats or misorders",
    "LIST_WRONG_LATEST, INVALID_RESPONSE, wrong IsLatest",
    "LIST_WRONG_SIZE, CORRUPT_CONTENT, describes version",
    "LIST_MARKER_AS_VERSION, CORRUPT_CONTENT, describes delete marker",
    "LIST_FOREIGN_KEY, INVALID_RESPONSE, outside the request",
    "LIST_WRONG_NEXT_MARKER, INVALID_RESPONSE, NextVersionIdMarker",
    "WRITE_APPLIED_TWICE, INVALID_RESPONSE, ListObjectVersions returned"
  })
  void reportsPlantedDefectOfVersions(FakeVersions.Defect defect, Anomaly expected, String text) {
    store.versions.defect = defect;

    BenchReport report = runMain(createVersionedSession(), Defect.NONE, 3000);

    assertThat(report.phases().stream().flatMap(phase -> phase.findings().examples().stream()))
        .anyMatch(finding -> finding.anomaly() == expected && finding.description().contains(text));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LOST_RESPONSES", "SLOW_DOWN"})
  void passesCorrectVersionedStore(Defect defect) {
    BenchReport report = runMain(createVersionedSession(), defect, 10_000);

    assertThat(report.error()).isNull();
    assertThat(report.phases())
        .allSatisfy(phase -> assertThat(phase.findings().examples()).isEmpty());
    assertThat(getLoad(report).traffic().getFirst().operations())
        .containsKeys("read-version", "delete-version");
  }

  @Test
  void countsLateVersionsAsViolations() {
    // The load's own late versions may leave no trace: it deletes the versions that they overtook.
    AtomicInteger lateCount = new AtomicInteger();
    BenchReport report =
        runMain(
            createVersionedSession(),
            Defect.UNKNOWN_OUTCOMES,
            10_000,
            () -> lateCount.set(store.applyOvertakenPuts()));

    var counts = report.findPhase("verify-list-versions").orElseThrow().findings().counts();
    assertThat(counts).containsOnlyKeys(Anomaly.LATE_WRITE);
    assertThat(counts.get(Anomaly.LATE_WRITE)).isGreaterThanOrEqualTo(lateCount.get());
  }

  @Test
  void verifiesEverySavedVersionInLaterRun(@TempDir Path directory) throws IOException {
    Path stateFile = directory.resolve("state");
    Session first = createVersionedSession();
    BenchReport intact = runMain(first, Defect.NONE, 5000);
    first.saveState(stateFile);
    assertThat(intact.findPhase("verify-read-versions").orElseThrow().countSucceeded())
        .isEqualTo(store.versions.countVersions())
        .isLessThan(350); // 150 keys, as many noncurrent versions, and the writes in flight.

    store.versions.loseVersion();
    Session second = createSession();
    second.loadState(stateFile);
    assertThat(second.runSteps(second::verifyDataSets).error()).contains("with --versioned");
    second.setVersioned(true);
    assertThat(second.runSteps(second::verifyDataSets).phases())
        .flatExtracting(phase -> phase.findings().examples())
        .extracting(Findings.Finding::anomaly)
        .containsExactly(Anomaly.LOST_WRITE, Anomaly.LIST_OMISSION);
  }

  @Test
  void rejectsPrefixWithForeignObjects() {
    runScenario(MAIN_SCENARIO);

    assertThat(runScenario(MAIN_SCENARIO).error()).contains("already has objects");
  }

  @Test
  void usesTheWarmUpWriteRateOnlyInTheWarmUp() {
    // The warm-up is a closed loop, and at the measured rate no write is due.
    ScenarioSettings scenario =
        new ScenarioSettings(
            Scenario.VIRAL, 1e-6, 0.0, 0.0, 4, NameOrder.ASCENDING, 0, false, false);
    Session session = createSession();
    BenchReport report =
        session.runSteps(
            new Scenarios(session, createSettings(scenario, 3, Duration.ofSeconds(1), "run/"))
                ::runScenario);

    assertThat(store.getObjects()).hasSizeGreaterThan(1_000);
    assertThat(getLoad(report).traffic().getFirst().succeeded()).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"ASCENDING", "RANDOM"})
  void writesViralTrafficIntoOnePrefix(NameOrder order) {
    BenchReport report =
        runScenario(new ScenarioSettings(Scenario.VIRAL, 0.0, null, 0.0, 4, order, 0, true, false));

    assertThat(report.error()).isNull();
    assertThat(report.violations()).isZero();
    assertThat(getLoad(report).traffic())
        .extracting(TrafficReport::name)
        .containsExactly("main", "viral-writes", "viral-reads");
    assertThat(store.getObjects().keySet().stream().filter(key -> key.startsWith("run.viral/")))
        .hasSizeGreaterThan(900)
        .allMatch(key -> key.startsWith("run.viral/00000000/"));
  }

  @ParameterizedTest
  @EnumSource(names = {"HOT_OBJECT", "MULTIPART", "RECURSIVE_LIST", "DELETE_OBJECTS"})
  void completesScenario(Scenario scenario) {
    BenchReport report =
        runScenario(
            new ScenarioSettings(
                scenario, 0.0, null, 0.0, 4, NameOrder.ASCENDING, 20_000_003, false, false));

    assertThat(report.error()).isNull();
    assertThat(report.violations()).isZero();
    assertThat(store.getObjects())
        .hasSize(
            switch (scenario) {
              case HOT_OBJECT -> 1;
              case RECURSIVE_LIST -> OBJECT_COUNT;
              default -> 0;
            });
  }

  @Test
  void cancelsThrottledTransfersAtTheEndAndVerifiesStreamedUploads() {
    BenchReport report =
        runScenario(
            new ScenarioSettings(
                Scenario.SLOW_CLIENTS,
                null,
                null,
                null,
                100,
                NameOrder.ASCENDING,
                0,
                false,
                false));

    assertThat(report.error()).isNull();
    assertThat(report.violations()).isZero();
    assertThat(getLoad(report).traffic())
        .filteredOn(traffic -> traffic.name().startsWith("slow-"))
        .hasSize(2)
        .allSatisfy(traffic -> assertThat(traffic.succeeded() + traffic.failed()).isZero());
    assertThat(store.getObjects().keySet())
        .filteredOn(key -> key.startsWith("run.slow-"))
        .hasSize(3);
  }

  @Test
  void startsTheLoadNoEarlierThanItsScheduledTime() {
    Session session = createSession();
    Instant warmUpTime = Instant.now().plusSeconds(2);
    session.setWarmUpTime(warmUpTime);

    BenchReport report = runMain(session, Defect.NONE, 200);

    assertThat(getLoad(report).startEpochMillis())
        .isGreaterThanOrEqualTo(warmUpTime.toEpochMilli() - 1);
  }

  @Test
  @Timeout(120)
  void shortensTheWarmUpOfALateGenerator() {
    Session session = createSession();
    session.setWarmUpTime(Instant.now().minus(Duration.ofHours(1)));
    BenchSettings settings = createSettings(MAIN_SCENARIO, 1, Duration.ofHours(1), "run/");

    BenchReport report = session.runSteps(() -> new Scenarios(session, settings).runScenario());

    assertThat(report.error()).isNull();
    assertThat(report.findPhase(Session.LOAD_PHASE)).isPresent();
  }

  @Test
  void delaysTheBodiesOfSlowUploadsAfterTheirControl() {
    Session session = createSession();
    ScenarioSettings scenario =
        new ScenarioSettings(
            Scenario.SLOW_UPLOADS, 0.0, null, null, 4, NameOrder.ASCENDING, 0, false, false);

    BenchReport report =
        session.runSteps(() -> {
          scenario
              .listPhases()
              .forEach(phase -> new Scenarios(session, createSettings(phase, 1)).runScenario());
          session.verifyDataSets();
        });

    assertThat(report.error()).isNull();
    assertThat(report.violations()).isZero();
    assertThat(report.phases())
        .extracting(PhaseReport::name)
        .containsSubsequence("control", "load");
    assertThat(getLoad(report).traffic().getFirst().writes().p50Millis())
        .isGreaterThanOrEqualTo(100);
  }

  @Test
  void opensAConnectionForEachRequestOfVisitors() {
    runUntilConnectionCount(Scenario.NEW_CONNECTIONS, null, 50);

    assertThat(store.scenarioRequestCounts.values()).containsOnly(1);
  }

  @Test
  void opensAllIdleConnections() {
    runUntilConnectionCount(Scenario.IDLE_CONNECTIONS, 30, 30);

    // A few more open if all connections to the drawn endpoint are busy.
    assertThat(store.scenarioRequestCounts).hasSizeBetween(30, 45);
  }

  private void runUntilConnectionCount(Scenario kind, Integer connections, int expectedCount) {
    Session session = createSession();
    ScenarioSettings scenario =
        new ScenarioSettings(
            kind, null, null, 100.0, connections, NameOrder.ASCENDING, 0, false, false);
    BenchReport report =
        session.runSteps(() -> {
          List<TrafficSpec> traffic =
              new Scenarios(session, createSettings(scenario, 1)).createLoadTraffic();
          store.scenarioRequestCounts.clear();
          session.runLoad(
              traffic,
              Duration.ofSeconds(2),
              () ->
                  CompletableFuture.runAsync(() ->
                      await()
                          .atMost(Duration.ofMinutes(2))
                          .until(() -> store.scenarioRequestCounts.size() >= expectedCount)));
        });
    assertThat(report.error()).isNull();
    assertThat(report.violations()).isZero();
    assertThat(store.scenarioRequestCounts).hasSizeGreaterThanOrEqualTo(expectedCount);
  }

  private Session createSession() {
    return new Session(
        store.getTarget(), List.of(), 2, 1, null, new PrintWriter(Writer.nullWriter()));
  }

  private Session createVersionedSession() {
    Session session = createSession();
    session.setVersioned(true);
    return session;
  }

  /** Preloads without a defect, then sends {@code requestCount} requests without retries. */
  private BenchReport runMain(Session session, Defect defect, int requestCount) {
    return runMain(session, defect, requestCount, () -> {});
  }

  private BenchReport runMain(
      Session session, Defect defect, int requestCount, Runnable afterLoad) {
    return session.runSteps(() -> {
      int maxAttempts = defect == Defect.UNKNOWN_OUTCOMES ? 2 : 1;
      List<TrafficSpec> traffic =
          new Scenarios(session, createSettings(MAIN_SCENARIO, maxAttempts)).createLoadTraffic();
      store.defect = defect;
      session.runLoad(traffic, Duration.ZERO, () -> awaitRequestCount(requestCount));
      store.defect = Defect.NONE;
      afterLoad.run();
      session.verifyDataSets();
    });
  }

  private CompletableFuture<?> awaitRequestCount(int requestCount) {
    return CompletableFuture.runAsync(() ->
        await().atMost(Duration.ofMinutes(2)).until(() -> store.getRequestCount() > requestCount));
  }

  private BenchReport runScenario(ScenarioSettings scenario) {
    return runScenario(scenario, "run/");
  }

  private BenchReport runScenario(ScenarioSettings scenario, String root) {
    Session session = createSession();
    return session.runSteps(() -> {
      new Scenarios(session, createSettings(scenario, 3, Duration.ZERO, root)).runScenario();
      session.verifyDataSets();
    });
  }

  private BenchSettings createSettings(ScenarioSettings scenario, int maxAttempts) {
    return createSettings(scenario, maxAttempts, Duration.ZERO, "run/");
  }

  private BenchSettings createSettings(
      ScenarioSettings scenario, int maxAttempts, Duration warmUp, String root) {
    return new BenchSettings(
        new DataSetSpec(
            root,
            1,
            OBJECT_COUNT,
            150,
            7,
            NameOrder.INTERLEAVED,
            new SizeDistribution(100, 4096, 256 * 1024, 1),
            keyShape),
        new Workload(Mix.parse(WRITE_HEAVY_MIX), 0.99, 0.3, 0.5, 5, 0.1),
        new Pace(2, 16, 0),
        new RetryPolicy(maxAttempts, Duration.ofSeconds(30)),
        warmUp,
        Duration.ofMillis(500),
        20_000_000,
        scenario);
  }

  private static PhaseReport getLoad(BenchReport report) {
    return report.findPhase(Session.LOAD_PHASE).orElseThrow();
  }
}
