package dev.tessera.blob;

import dev.tessera.rpc.Scheduler;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies one timeout to many disk reads. A timer for each read would wake the scheduler's thread
 * for each. It holds the reads of at most one timeout. Thread-safe.
 */
final class DiskWaitTimer {
  private record Wait(long deadlineMillis, CompletableFuture<Boolean> timedOut) {}

  private final Scheduler scheduler;
  private final long timeoutMillis;
  private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicInteger overdueCount = new AtomicInteger();

  DiskWaitTimer(Scheduler scheduler, long timeoutMillis) {
    this.scheduler = scheduler;
    this.timeoutMillis = timeoutMillis;
  }

  /** The result is false once {@code read} has ended, or true once the timeout has passed. */
  CompletableFuture<Boolean> awaitRead(CompletableFuture<?> read) {
    CompletableFuture<Boolean> timedOut = new CompletableFuture<>();
    read.whenComplete((_, _) -> timedOut.complete(false));
    waits.add(new Wait(scheduler.getMillis() + timeoutMillis, timedOut));
    scheduleCheck();
    return timedOut.thenApply(isOverdue -> {
      if (isOverdue) {
        overdueCount.incrementAndGet();
        read.whenComplete((_, _) -> overdueCount.decrementAndGet());
      }
      return isOverdue;
    });
  }

  /** Returns whether a read that has timed out is still in progress. */
  boolean hasOverdueRead() {
    return overdueCount.get() > 0;
  }

  private void scheduleCheck() {
    Wait first = waits.peek();
    if (first != null && !isScheduled.getAndSet(true)) {
      scheduler.schedule(
          Math.max(0, first.deadlineMillis() - scheduler.getMillis()), this::expireWaits);
    }
  }

  private void expireWaits() {
    long nowMillis = scheduler.getMillis();
    for (Wait first = waits.peek();
        first != null && (first.timedOut().isDone() || first.deadlineMillis() <= nowMillis);
        first = waits.peek()) {
      waits.remove().timedOut().complete(true);
    }
    isScheduled.set(false);
    scheduleCheck();
  }
}
