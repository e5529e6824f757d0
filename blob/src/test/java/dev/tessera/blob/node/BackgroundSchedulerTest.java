package dev.tessera.blob.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tessera.blob.store.Throttle;
import dev.tessera.protocol.task.TaskRpc;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundSchedulerTest {
  private final MeterRegistry metrics = new SimpleMeterRegistry();

  @Test
  @Timeout(60)
  void reportsFailuresAndTheRunningStepUntilAStepSucceeds() throws InterruptedException {
    AtomicInteger stepCount = new AtomicInteger();
    Semaphore startedSteps = new Semaphore(0);
    Semaphore finishedSteps = new Semaphore(0);
    try (BackgroundScheduler scheduler = new BackgroundScheduler(metrics)) {
      scheduler.scheduleTask(
          "test",
          0,
          1,
          () -> {
            if (stepCount.incrementAndGet() <= 2) {
              throw new RpcException(RpcException.Code.UNAVAILABLE, "Injected failure");
            }
            startedSteps.release();
            finishedSteps.acquire();
          });

      startedSteps.acquire();
      assertThat(readGauge("consecutive.failures")).isEqualTo(2);
      assertThat(readGauge("running.seconds")).isPositive();
      assertThat(scheduler.describeTasks().getFirst().failure()).isEqualTo("Injected failure");

      finishedSteps.release();
      startedSteps.acquire();
      assertThat(readGauge("consecutive.failures")).isZero();
      assertThat(metrics.counter("tessera.blob.task.steps", "task", "test").count()).isOne();
    }
  }

  @Test
  @Timeout(60)
  void aNewRateEndsTheWaitOfTheSelectedTask() throws InterruptedException {
    Throttle throttle = new Throttle(1);
    throttle.acquireBytes(1 << 20);
    Semaphore finishedSteps = new Semaphore(0);
    try (BackgroundScheduler scheduler = new BackgroundScheduler(metrics)) {
      BackgroundScheduler.Task task =
          () -> {
            throttle.acquireBytes(1);
            finishedSteps.release();
          };
      scheduler
          .scheduleTask("scrub-1", 0, 1, task)
          .reportBacklog("files", () -> 7)
          .exposeThrottle(throttle);
      scheduler.scheduleTask("scrubber", 0, 1_000, () -> {}).exposeThrottle(new Throttle(1));
      assertThatThrownBy(() -> scheduler.setRate(new TaskRpc.SetRate("scrub", 0)))
          .hasMessageContaining("bytesPerSecond=0");

      assertThat(scheduler.setRate(new TaskRpc.SetRate("scrub", 1 << 20)))
          .extracting(TaskStatus::name, TaskStatus::bytesPerSecond, TaskStatus::backlog)
          .containsExactly(tuple("scrub-1", 1L << 20, new TaskStatus.Backlog(7, "files")));
      finishedSteps.acquire();
    }
  }

  private double readGauge(String name) {
    return metrics.get("tessera.blob.task." + name).tag("task", "test").gauge().value();
  }
}
