package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.GeneratorFailures;
import dev.tessera.loadtest.client.Link;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.client.Target;
import dev.tessera.rpc.netty.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The running workers of a {@link TrafficSpec} and their accumulated statistics. */
final class Traffic implements AutoCloseable {
  private final TrafficSpec spec;
  private final EventLoopGroup eventLoops;
  private final List<Worker> workers = new ArrayList<>();
  private final List<TrafficReport.Sample> timeline = new ArrayList<>();
  private Statistics total = new Statistics();

  Traffic(
      TrafficSpec spec,
      Target target,
      CallSender.Factory senderFactory,
      SplittableRandom random,
      @Nullable History history) {
    this.spec = spec;
    Pace pace = spec.pace();
    eventLoops = EventLoops.createPollingGroup("load-" + spec.name(), pace.threads());
    for (int index = 0; index < pace.threads(); index++) {
      EventLoop eventLoop = eventLoops.next();
      RandomGenerator workloadRandom = random.split();
      int connectionLimit = (pace.connections() + index) / pace.threads();
      workers.add(
          new Worker(
              eventLoop,
              !pace.link().equals(Link.FAST)
                  ? new S3Client(eventLoop, target, spec.retryPolicy(), random.split(), pace.link())
                  : senderFactory.createSender(
                      eventLoop, target, spec.retryPolicy(), random.split()),
              spec.sourceFactory().apply(workloadRandom),
              random.split(),
              connectionLimit,
              history));
    }
  }

  /** Starts the traffic, or restarts its schedule, and discards the statistics so far. */
  void restartSchedule(ToDoubleFunction<Pace> selectRate) {
    double ratePerConnection = selectRate.applyAsDouble(spec.pace()) / spec.pace().connections();
    total = new Statistics();
    timeline.clear();
    workers.forEach(
        worker -> worker.eventLoop.execute(() -> worker.restartSchedule(ratePerConnection)));
  }

  void stop() {
    workers.forEach(worker -> worker.eventLoop.execute(worker::stop));
  }

  CompletableFuture<Void> getCompletion() {
    return CompletableFuture.allOf(
        workers.stream().map(worker -> worker.finished).toArray(CompletableFuture[]::new));
  }

  /** Adds a timeline sample of the requests that ended since the previous one. */
  TrafficReport.Sample takeSample(double startSeconds, double endSeconds) {
    Statistics statistics = drainWorkers();
    total.add(statistics);
    TrafficReport.Sample sample = TrafficReport.Sample.of(statistics, startSeconds, endSeconds);
    timeline.add(sample);
    return sample;
  }

  /** Returns the result of a sampled attempt that failed in the generator, if there is one. */
  Optional<String> findGeneratorFailure() {
    return total.failedAttempts.keySet().stream()
        .filter(GeneratorFailures::isGeneratorFailure)
        .findFirst();
  }

  String getName() {
    return spec.name();
  }

  TrafficReport createReport(double seconds) {
    return TrafficReport.of(spec, total, seconds, timeline);
  }

  private Statistics drainWorkers() {
    Statistics sum = new Statistics();
    workers.stream()
        .map(worker -> CompletableFuture.supplyAsync(worker::drainStatistics, worker.eventLoop))
        .toList()
        .forEach(statistics -> sum.add(statistics.join()));
    return sum;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
