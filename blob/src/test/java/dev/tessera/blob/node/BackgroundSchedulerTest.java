package dev.tessera.blob.node;

import static org.assertj.core.api.Assertions.assertThat;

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

      finishedSteps.release();
      startedSteps.acquire();
      assertThat(readGauge("consecutive.failures")).isZero();
      assertThat(metrics.counter("tessera.blob.task.steps", "task", "test").count()).isOne();
    }
  }

  private double readGauge(String name) {
    return metrics.get("tessera.blob.task." + name).tag("task", "test").gauge().value();
  }
}
