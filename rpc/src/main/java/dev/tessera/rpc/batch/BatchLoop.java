package dev.tessera.rpc.batch;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Flushes all {@link BatchQueue}s of one scheduler in one task, so that the calls to one peer share
 * a packet.
 *
 * <p>A <em>local</em> loop has its callers on its own scheduler, and flushes at the end of each
 * iteration. A <em>shared</em> loop has them on other schedulers, and flushes once in the policy's
 * delay. Their items wait in an inbox until then, so a hand-off wakes no thread.
 */
public final class BatchLoop {
  /** A batch of writes costs fsyncs, so writes skip up to three flushes while this is not over. */
  private static final long MAX_WRITE_DELAY_NANOS = 6_000_000;

  private static final int MAX_FLUSHES_PER_WRITE_FLUSH = 4;

  private final Scheduler scheduler;
  private final BatchPolicy policy;
  private final boolean isShared;
  private final MeterRegistry metrics;
  private final Counter flushCounter;
  private final RequestMeter meter;
  private final Runnable flushTask = this::flushQueues;

  /** Bounded by the callers' limits on their pending requests. */
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

  private final Queue<BatchQueue<?>> readyReadQueues = new ArrayDeque<>();
  private final Queue<BatchQueue<?>> readyWriteQueues = new ArrayDeque<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private int flushesSinceWrites;
  private long flushNumber;

  private BatchLoop(
      Scheduler scheduler, BatchPolicy policy, boolean isShared, MeterRegistry metrics) {
    this.scheduler = scheduler;
    this.policy = policy;
    this.isShared = isShared;
    this.metrics = metrics;
    this.meter = policy.createMeter();
    this.flushCounter = metrics.counter("tessera.batch.flushes");
  }

  public static BatchLoop createLocal(
      Scheduler scheduler, BatchPolicy policy, MeterRegistry metrics) {
    return new BatchLoop(scheduler, policy, /* isShared= */ false, metrics);
  }

  public static BatchLoop createShared(
      Scheduler scheduler, BatchPolicy policy, MeterRegistry metrics) {
    return new BatchLoop(scheduler, policy, /* isShared= */ true, metrics);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public BatchPolicy getPolicy() {
    return policy;
  }

  /** Returns the meter for the requests that start on this loop's scheduler. */
  public RequestMeter getMeter() {
    return meter;
  }

  /** Returns the number of the running flush, or else of the last one. */
  public long getFlushNumber() {
    return flushNumber;
  }

  /** Returns the least time between two flushes. Callable from any thread. */
  public long getDelayNanos() {
    return isShared ? policy.getDelayNanos() : 0;
  }

  /** Returns whether items wait for others here. Callable from any thread. */
  public boolean isDelaying() {
    return getDelayNanos() > 0;
  }

  /** Runs a caller's {@code task} on this loop, at the latest at the start of the next flush. */
  public void submitTask(Runnable task) {
    if (isShared) {
      inbox.add(task);
      requestFlush();
    } else {
      task.run();
    }
  }

  /** Runs {@code callback}, which this loop has for a caller, on that caller's {@code executor}. */
  public void deliverResult(Executor executor, Runnable callback) {
    if (isShared) {
      executor.execute(callback);
    } else {
      callback.run();
    }
  }

  /** Starts {@code call} like {@link #submitTask}, and delivers its outcome to {@code executor}. */
  public <T> CompletableFuture<T> submitCall(
      Executor executor, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submitTask(() ->
        Futures.onComplete(
            call.get(),
            value -> deliverResult(executor, () -> result.complete(value)),
            failure -> deliverResult(executor, () -> result.completeExceptionally(failure))));
    return result;
  }

  MeterRegistry getMetrics() {
    return metrics;
  }

  void addReadyQueue(BatchQueue<?> queue, boolean hasWrites) {
    (hasWrites ? readyWriteQueues : readyReadQueues).add(queue);
    requestFlush();
  }

  private void requestFlush() {
    if (!isFlushScheduled.get() && isFlushScheduled.compareAndSet(false, true)) {
      scheduler.execute(flushTask);
    }
  }

  /**
   * While the flushes find items, each schedules the next. The first item after that is not late.
   */
  private void flushQueues() {
    long delayNanos = getDelayNanos();
    long startNanos = scheduler.getNanos();
    flushNumber++;
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      runTask(task);
    }
    boolean hasItems = !readyReadQueues.isEmpty() || !readyWriteQueues.isEmpty();
    if (hasItems) {
      flushCounter.increment();
    }
    if (++flushesSinceWrites >= getFlushesPerWriteFlush(delayNanos)) {
      flushesSinceWrites = 0;
      sendBatches(readyWriteQueues);
    }
    sendBatches(readyReadQueues);
    if (delayNanos > 0 && hasItems) {
      scheduler.scheduleNanos(
          Math.clamp(startNanos + delayNanos - scheduler.getNanos(), 0, delayNanos), flushTask);
      return;
    }
    isFlushScheduled.set(false);
    if (!inbox.isEmpty() || !readyWriteQueues.isEmpty()) {
      requestFlush();
    }
  }

  private static int getFlushesPerWriteFlush(long delayNanos) {
    return delayNanos == 0
        ? 1
        : Math.clamp(MAX_WRITE_DELAY_NANOS / delayNanos, 1, MAX_FLUSHES_PER_WRITE_FLUSH);
  }

  /** A sender may add to another queue, whose batch then leaves in the same flush. */
  private static void sendBatches(Queue<BatchQueue<?>> queues) {
    for (BatchQueue<?> queue = queues.poll(); queue != null; queue = queues.poll()) {
      runTask(queue::sendBatches);
    }
  }

  /** A defect of one caller must not end the flushes of all. */
  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error defect) {
      Futures.reportUncaught(defect);
    }
  }
}
