package dev.tessera.loadtest.driver;

import com.sun.management.OperatingSystemMXBean;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.Target;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs classes of traffic side by side, shows their progress and measures them. */
public final class PhaseRunner {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Target target;
  private final CallSender.Factory senderFactory;
  private final List<ServerProcess> servers;
  private final Findings findings;
  private final SplittableRandom random;
  private final @Nullable History history;
  private final PrintWriter progress;
  private final CompletableFuture<Void> interrupted = new CompletableFuture<>();
  private volatile Consumer<TrafficReport.Sample> sampleListener = _ -> {};
  private @Nullable String generatorFailure;

  public PhaseRunner(
      Target target,
      CallSender.Factory senderFactory,
      List<ServerProcess> servers,
      Findings findings,
      long seed,
      @Nullable History history,
      PrintWriter progress) {
    this.target = target;
    this.senderFactory = senderFactory;
    this.servers = servers;
    this.findings = findings;
    this.random = new SplittableRandom(seed);
    this.history = history;
    this.progress = progress;
  }

  /**
   * Runs a phase until its sources are exhausted or its end signal completes, and then waits for
   * the requests in flight. {@code endSignal} is called once, when the warm-up has ended.
   */
  public PhaseReport runPhase(
      String name,
      List<TrafficSpec> specs,
      Duration warmUp,
      Supplier<CompletableFuture<?>> endSignal) {
    List<Traffic> traffics =
        specs.stream()
            .map(spec -> new Traffic(spec, target, senderFactory, random, history))
            .toList();
    try {
      if (warmUp.isPositive()) {
        traffics.forEach(traffic -> traffic.restartSchedule(Pace::warmUpRate));
        sampleUntil(
            "warm-up",
            traffics,
            System.nanoTime(),
            CompletableFuture.anyOf(interrupted, completeAfter(warmUp)),
            () -> {});
      }
      ServerMonitor monitor = new ServerMonitor(servers);
      double initialGeneratorCpuSeconds = readOwnCpuSeconds();
      traffics.forEach(traffic -> traffic.restartSchedule(Pace::rate));
      long startEpochMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      CompletableFuture.anyOf(interrupted, endSignal.get())
          .whenComplete((_, _) -> traffics.forEach(Traffic::stop));
      CompletableFuture<?> finished =
          CompletableFuture.allOf(
              traffics.stream().map(Traffic::getCompletion).toArray(CompletableFuture[]::new));
      double seconds = sampleUntil(name, traffics, startNanos, finished, monitor::sampleCpu);

      Map<String, Double> serverCpuSeconds = monitor.sampleCpu();
      double generatorCpuSeconds = readOwnCpuSeconds() - initialGeneratorCpuSeconds;
      List<TrafficReport> reports =
          traffics.stream().map(traffic -> traffic.createReport(seconds)).toList();
      long succeeded = reports.stream().mapToLong(TrafficReport::succeeded).sum();
      double totalCpuSeconds =
          serverCpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
      return new PhaseReport(
          name,
          startEpochMillis,
          seconds,
          succeeded / seconds,
          totalCpuSeconds == 0 ? null : succeeded / totalCpuSeconds,
          serverCpuSeconds,
          generatorCpuSeconds,
          monitor.fetchCacheHitRate(),
          findings.drainSummary(),
          reports);
    } finally {
      traffics.forEach(Traffic::close);
    }
  }

  /** Returns after {@code delay}, or at an interruption. */
  public void pause(Duration delay) {
    CompletableFuture.anyOf(interrupted, completeAfter(delay)).join();
  }

  /** Ends the current phase and every later one. Any thread may call this. */
  public void interrupt() {
    interrupted.complete(null);
  }

  /** Returns why an attempt of any phase or warm-up has failed in the generator itself. */
  public @Nullable String getGeneratorFailure() {
    return generatorFailure;
  }

  public boolean isInterrupted() {
    return interrupted.isDone();
  }

  /** Returns a future of the first later sample that matches. Only the latest call is served. */
  public CompletableFuture<TrafficReport.Sample> awaitSample(
      Predicate<TrafficReport.Sample> condition) {
    CompletableFuture<TrafficReport.Sample> result = new CompletableFuture<>();
    sampleListener =
        sample -> {
          if (condition.test(sample)) {
            result.complete(sample);
          }
        };
    return result;
  }

  public static CompletableFuture<Boolean> completeAfter(Duration delay) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Takes a sample per interval and a last one at {@code end}. Returns the elapsed seconds. */
  private double sampleUntil(
      String name,
      List<Traffic> traffics,
      long startNanos,
      CompletableFuture<?> end,
      Runnable onSample) {
    double previousSeconds = 0;
    int printedExampleCount = findings.getSummary().examples().size();
    for (int index = 1; ; index++) {
      Duration remaining =
          SAMPLE_INTERVAL.multipliedBy(index).minusNanos(System.nanoTime() - startNanos);
      CompletableFuture.anyOf(end, completeAfter(remaining)).join();
      boolean isLast = end.isDone();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      StringBuilder line = new StringBuilder(String.format(Locale.ROOT, "%s %4d s", name, index));
      for (Traffic traffic : traffics) {
        TrafficReport.Sample sample = traffic.takeSample(previousSeconds, seconds);
        sampleListener.accept(sample);
        traffic.findGeneratorFailure().ifPresent(failure -> generatorFailure = failure);
        line.append(
            String.format(
                Locale.ROOT,
                " | %s %,7.0f/s  p50 %.1f  p99 %.1f  max %.0f ms  failed %d  503s %d",
                traffic.getName(),
                sample.computeRate(),
                sample.p50Millis(),
                sample.p99Millis(),
                sample.longestMillis(),
                sample.failed(),
                sample.responses503()));
      }
      if (isLast) {
        return seconds;
      }
      Findings.Summary summary = findings.getSummary();
      progress.println(line + " | violations " + summary.countViolations());
      // The report would lose these if the run were killed.
      summary.examples().stream().skip(printedExampleCount).forEach(progress::println);
      printedExampleCount = summary.examples().size();
      progress.flush();
      onSample.run();
      previousSeconds = seconds;
    }
  }

  /** Unlike {@link ProcessHandle#info}, this needs no free file descriptor. */
  private static double readOwnCpuSeconds() {
    return OPERATING_SYSTEM.getProcessCpuTime() / 1e9;
  }
}
