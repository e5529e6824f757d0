package dev.tessera.blob;

import dev.tessera.rpc.Scheduler;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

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
    return timedOut;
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
