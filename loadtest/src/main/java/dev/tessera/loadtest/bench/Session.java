package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.Body;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.driver.History;
import dev.tessera.loadtest.driver.Pace;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.PhaseRunner;
import dev.tessera.loadtest.driver.ServerProcess;
import dev.tessera.loadtest.driver.TrafficSpec;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.FiniteSource;
import dev.tessera.loadtest.workload.PlainRequest;
import dev.tessera.loadtest.workload.RecursiveListSource;
import dev.tessera.loadtest.workload.Request;
import dev.tessera.loadtest.workload.RequestSource;
import dev.tessera.loadtest.workload.VersionRequests;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The data sets and completed phases of one run against one bucket. */
public final class Session {
  public static final String LOAD_PHASE = "load";
  public static final String CONTROL_PHASE = "control";
  public static final String PRELOAD_PHASE = "preload";
  public static final String SESSIONS_PHASE = "assume-role";
  public static final String VERIFY_PHASE_PREFIX = "verify-";

  private static final RetryPolicy SINGLE_REQUEST_RETRIES =
      new RetryPolicy(8, Duration.ofSeconds(10));
  private static final RetryPolicy BULK_RETRIES = new RetryPolicy(40, Duration.ofSeconds(30));
  private static final double NORMAL_LATENCY_MILLIS = 1000;
  private static final int BULK_CONNECTIONS_PER_THREAD = 64;
  private static final int MAX_BULK_BYTES_IN_FLIGHT = 128 * 1024 * 1024;

  private final Findings findings = new Findings();
  private final Map<String, DataSet> dataSets = new LinkedHashMap<>();
  private final List<PhaseReport> phases = new ArrayList<>();

  private final PhaseRunner runner;
  private final int threads;
  private final PrintWriter progress;
  private final String bucket;
  private boolean isVersioned;
  private boolean isEncrypted;
  private int tenantDepth;
  private int minSessionCount;
  private @Nullable Instant warmUpTime;

  public Session(
      Target target,
      List<ServerProcess> servers,
      int threads,
      long seed,
      @Nullable History history,
      PrintWriter progress) {
    this(target, S3Client::new, servers, threads, seed, history, progress);
  }

  public Session(
      Target target,
      CallSender.Factory senderFactory,
      List<ServerProcess> servers,
      int threads,
      long seed,
      @Nullable History history,
      PrintWriter progress) {
    this.runner =
        new PhaseRunner(target, senderFactory, servers, findings, seed, history, progress);
    this.bucket = target.bucket();
    this.threads = threads;
    this.progress = progress;
  }

  /** Makes {@link #runSteps} enable the bucket's versioning, and every data set check versions. */
  public void setVersioned(boolean isVersioned) {
    this.isVersioned = isVersioned;
  }

  /** Makes {@link #runSteps} set SSE-S3 as the bucket's default. */
  public void setEncrypted(boolean isEncrypted) {
    this.isEncrypted = isEncrypted;
  }

  /** Makes {@link #runSteps} enable the bucket's tenants, unless {@code depth} is 0. */
  public void setTenantDepth(int depth) {
    tenantDepth = depth;
  }

  public int getTenantDepth() {
    return tenantDepth;
  }

  /**
   * Sets when the next {@link #runLoad} starts its warm-up, or null for at once. A late start
   * shortens the warm-up, so that the measurement still starts on time.
   */
  public void setWarmUpTime(@Nullable Instant time) {
    warmUpTime = time;
  }

  /** Returns at {@code time} with zero, or at once with how long ago that was. */
  public Duration waitUntil(Instant time) {
    Duration remaining = Duration.between(Instant.now(), time);
    if (remaining.isNegative()) {
      progress.printf(
          Locale.ROOT, "Starting %.1f s after the scheduled time%n", -remaining.toMillis() / 1e3);
      progress.flush();
      return remaining.negated();
    }
    runner.pause(remaining);
    return Duration.ZERO;
  }

  /** Sets how many temporary credentials the main traffic has at least; 0 for none. */
  public void setMinSessionCount(int count) {
    minSessionCount = count;
  }

  /** Ends the current phase and prevents further ones. Any thread may call this. */
  public void interrupt() {
    runner.interrupt();
  }

  /** Creates the bucket, then runs {@code steps} and reports all phases, also after a failure. */
  public BenchReport runSteps(Runnable steps) {
    String error = null;
    try {
      if (dataSets.values().stream()
          .anyMatch(dataSet -> (dataSet.getVersions() != null) != isVersioned)) {
        throw new IncompleteRunException(
            "the saved state is from a run " + (isVersioned ? "without" : "with") + " --versioned");
      }
      createBucketIfMissing();
      if (isVersioned) {
        configureBucket(
            "PutBucketVersioning",
            "versioning=",
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
      }
      if (isEncrypted) {
        configureBucket(
            "PutBucketEncryption",
            "encryption=",
            "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>"
                + "<SSEAlgorithm>AES256</SSEAlgorithm>"
                + "</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>");
      }
      if (tenantDepth > 0) {
        configureBucket(
            "PutBucketTenants",
            "tenants=",
            "<TenantConfiguration><Depth>"
                + tenantDepth
                + "</Depth><QuotaBytes>"
                + (1L << 50)
                + "</QuotaBytes></TenantConfiguration>");
      }
      steps.run();
    } catch (IncompleteRunException e) {
      error = e.getMessage();
    }
    return BenchReport.of(phases, error);
  }

  /** Reads and lists every key of every data set. */
  public void verifyDataSets() {
    dataSets.forEach((name, dataSet) -> {
      runToCompletion(
          VERIFY_PHASE_PREFIX + "get",
          name,
          getBulkConnections(dataSet),
          FiniteSource.createFullRead(dataSet));
      runToCompletion(VERIFY_PHASE_PREFIX + "list", name, 1, new RecursiveListSource(dataSet));
      VersionRequests versions = dataSet.getVersions();
      if (versions != null) {
        int connections = getBulkConnections(dataSet);
        runToCompletion(
            VERIFY_PHASE_PREFIX + "read-versions", name, connections, versions.createFullRead());
        runToCompletion(
            VERIFY_PHASE_PREFIX + "list-versions", name, connections, versions.createFullListing());
      }
    });
  }

  /** Runs the measured phase. {@code endSignal} is called when the warm-up has ended. */
  public void runLoad(
      List<TrafficSpec> traffic, Duration warmUp, Supplier<CompletableFuture<?>> endSignal) {
    runTimedPhase(LOAD_PHASE, traffic, warmUp, endSignal);
  }

  void runTimedPhase(
      String name,
      List<TrafficSpec> traffic,
      Duration warmUp,
      Supplier<CompletableFuture<?>> endSignal) {
    Duration lateness = warmUpTime == null ? Duration.ZERO : waitUntil(warmUpTime);
    PhaseReport report = runner.runPhase(name, traffic, warmUp.minus(lateness), endSignal);
    phases.add(report);
    checkOutcome(name, report, report.countSucceeded() > 0 || report.countFailed() == 0);
  }

  /** Returns whether the phase with this name has a warm-up and a duration. */
  public static boolean isTimedPhase(String name) {
    return name.equals(LOAD_PHASE) || name.equals(CONTROL_PHASE);
  }

  /** Completes after a second of the load in which requests succeeded and none was slow. */
  public CompletableFuture<?> awaitNormalLatency() {
    return runner.awaitSample(
        sample -> sample.succeeded() > 0 && sample.longestMillis() < NORMAL_LATENCY_MILLIS);
  }

  /** Returns the name of a random key, present or deleted. */
  public String drawObjectName(RandomGenerator random) {
    return List.copyOf(dataSets.values()).get(random.nextInt(dataSets.size())).drawName(random);
  }

  /** Takes over the data sets of an earlier run. */
  public void loadState(Path file) throws IOException {
    dataSets.putAll(StateFile.readAndDelete(file, findings));
  }

  public void saveState(Path file) throws IOException {
    StateFile.write(file, dataSets);
  }

  int getThreadCount() {
    return threads;
  }

  /** Returns the findings of the current phase. */
  public Findings getFindings() {
    return findings;
  }

  /** Returns the data set with this name, and first preloads it if no earlier run has. */
  DataSet openDataSet(String name, DataSetSpec spec) {
    DataSet existing = dataSets.get(name);
    if (existing != null) {
      progress.printf(
          Locale.ROOT,
          "Reusing %,d keys below %s with their saved sizes and limit%n",
          existing.getKeyCount(),
          existing.getSpec().root());
      return existing;
    }
    AtomicBoolean isOccupied = new AtomicBoolean();
    sendRequest(
        "ListObjectsV2",
        new PlainRequest(
            HttpRequest.of(
                "GET",
                "",
                "list-type=2&max-keys=1&prefix=" + HttpRequest.encodeQueryValue(spec.root())),
            response -> {
              isOccupied.set(response.getBody().contains("<Contents>"));
              return response.getStatus() == 200;
            }));
    if (isOccupied.get()) {
      throw new IncompleteRunException(
          "prefix "
              + spec.root()
              + " already has objects and no saved state; choose another prefix");
    }
    DataSet dataSet = new DataSet(spec, findings);
    if (isVersioned) {
      dataSet.enableVersions();
    }
    progress.printf(
        Locale.ROOT,
        "Preloading %,d objects (%,.0f MB) below %s%n",
        spec.initialCount(),
        spec.initialCount() * spec.sizes().computeMeanBytes() / 1e6,
        spec.root());
    progress.flush();
    runToCompletion(
        PRELOAD_PHASE, name, getBulkConnections(dataSet), FiniteSource.createPreload(dataSet));
    dataSets.put(name, dataSet);
    return dataSet;
  }

  /** Returns the successful requests per second of the latest phase. */
  double getLastRate() {
    return phases.getLast().requestsPerSecond();
  }

  int getMinSessionCount() {
    return minSessionCount;
  }

  /** Gives the users of {@code dataSet} temporary credentials, unless {@code minCount} is 0. */
  void obtainSessions(String name, DataSet dataSet, int minCount) {
    if (minCount > 0 && !dataSet.hasSessions()) {
      runToCompletion(
          SESSIONS_PHASE,
          name,
          threads * BULK_CONNECTIONS_PER_THREAD,
          dataSet.enableSessions(minCount, bucket));
    }
  }

  /** Runs a reported phase in which every request must succeed. */
  void runToCompletion(
      String phaseName, String trafficName, int connections, RequestSource source) {
    PhaseReport report =
        runClosedLoop(
            phaseName,
            new TrafficSpec(
                trafficName, new Pace(threads, connections, 0), BULK_RETRIES, _ -> source));
    phases.add(report);
    checkOutcome(phaseName, report, report.countFailed() == 0);
  }

  /** Sends one request, which must succeed and is not reported. */
  void sendRequest(String name, Request request) {
    PhaseReport report =
        runClosedLoop(
            name,
            new TrafficSpec(
                "request",
                new Pace(1, 1, 0),
                SINGLE_REQUEST_RETRIES,
                _ -> FiniteSource.of(request)));
    checkOutcome(name, report, report.countFailed() == 0);
  }

  private PhaseReport runClosedLoop(String name, TrafficSpec traffic) {
    return runner.runPhase(name, List.of(traffic), Duration.ZERO, CompletableFuture::new);
  }

  private void checkOutcome(String name, PhaseReport report, boolean isSuccess) {
    if (runner.getGeneratorFailure() != null) {
      throw new IncompleteRunException("during " + name + ", " + runner.getGeneratorFailure());
    }
    if (runner.isInterrupted()) {
      throw new IncompleteRunException("interrupted during " + name);
    }
    if (!isSuccess) {
      throw new IncompleteRunException(
          name + " failed; failed attempts: " + report.traffic().getFirst().failedAttempts());
    }
  }

  private void createBucketIfMissing() {
    AtomicBoolean isMissing = new AtomicBoolean();
    // Unlike HeadBucket, this request gets an error code if the credentials are wrong.
    sendRequest(
        "Access to the bucket",
        new PlainRequest(
            HttpRequest.of("GET", "", "list-type=2&max-keys=1"),
            response -> {
              isMissing.set(response.getStatus() == 404);
              return isMissing.get() || response.getStatus() == 200;
            }));
    if (isMissing.get()) {
      // 409 means that another generator has just created it.
      sendRequest(
          "CreateBucket",
          new PlainRequest(
              HttpRequest.of("PUT", "", ""),
              response -> response.getStatus() == 200 || response.getStatus() == 409));
    }
  }

  private void configureBucket(String operationName, String query, String document) {
    byte[] body = document.getBytes(StandardCharsets.UTF_8);
    sendRequest(
        operationName,
        new PlainRequest(
            new HttpRequest("PUT", "", query, "", Payload.withChecksum(Body.of(body), body.length)),
            response -> response.getStatus() == 200));
  }

  private int getBulkConnections(DataSet dataSet) {
    return Math.clamp(
        MAX_BULK_BYTES_IN_FLIGHT / dataSet.getSpec().sizes().medianBytes(),
        1,
        threads * BULK_CONNECTIONS_PER_THREAD);
  }
}
