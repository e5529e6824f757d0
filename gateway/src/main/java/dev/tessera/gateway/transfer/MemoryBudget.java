package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.s3.S3Error;
import io.netty.util.concurrent.EventExecutor;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A process-wide limit on buffered bytes. Thread-safe. */
public final class MemoryBudget {
  static final long MAX_WAIT_MILLIS = 20_000;

  /** An ordinary waiter goes first once it has waited this many times as long as any urgent one. */
  private static final int URGENT_WEIGHT = 2;

  private final SequencedSet<Waiter> urgentWaiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::startNanos).thenComparingLong(Waiter::id));
  private final SequencedSet<Waiter> otherWaiters = new LinkedHashSet<>();
  private volatile long capacityBytes;
  private volatile long reservedBytes;
  private long nextWaiterId;

  /** Reserved bytes, of no budget if it is null. The holder calls {@link #release} exactly once. */
  public record Reservation(@Nullable MemoryBudget budget, int byteCount) {
    public void release() {
      if (budget != null) {
        budget.releaseBytes(byteCount);
      }
    }
  }

  /**
   * How a reservation waits.
   *
   * @param urgentSinceNanos the time by which urgent waiters are ordered, or null for arrival order
   */
  record Priority(@Nullable Long urgentSinceNanos, long timeoutMillis) {
    static final Priority ORDINARY = new Priority(null, MAX_WAIT_MILLIS);
  }

  private record Waiter(
      long id,
      int byteCount,
      long startNanos,
      EventExecutor loop,
      CompletableFuture<Reservation> result) {}

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
    releaseBytes(0);
  }

  /** Returns the reserved fraction of the capacity. */
  double getUtilization() {
    return (double) reservedBytes / capacityBytes;
  }

  synchronized boolean hasWaiters() {
    return !urgentWaiters.isEmpty() || !otherWaiters.isEmpty();
  }

  CompletableFuture<Reservation> reserveBytes(int byteCount, EventExecutor loop) {
    return reserveBytes(byteCount, Priority.ORDINARY, loop);
  }

  /** Reserves {@code byteCount} bytes. The future completes on {@code loop}, the calling thread. */
  CompletableFuture<Reservation> reserveBytes(
      int byteCount, Priority priority, EventExecutor loop) {
    Long urgentSinceNanos = priority.urgentSinceNanos;
    Waiter waiter;
    synchronized (this) {
      if (!hasWaiters() && tryReserveBytes(byteCount)) {
        return completedFuture(new Reservation(this, byteCount));
      }
      long startNanos = urgentSinceNanos != null ? urgentSinceNanos : loop.ticker().nanoTime();
      waiter = new Waiter(nextWaiterId++, byteCount, startNanos, loop, new CompletableFuture<>());
      (urgentSinceNanos != null ? urgentWaiters : otherWaiters).add(waiter);
    }
    Future<?> timeout =
        loop.schedule(
            () -> expireWaiter(waiter, priority.timeoutMillis),
            priority.timeoutMillis,
            TimeUnit.MILLISECONDS);
    waiter.result.whenComplete((_, _) -> timeout.cancel(false));
    return waiter.result;
  }

  /** Reserves {@code byteCount} bytes now, if they fit. */
  synchronized boolean tryReserveBytes(int byteCount) {
    long total = reservedBytes + byteCount;
    if (total > capacityBytes && reservedBytes > 0) {
      return false;
    }
    reservedBytes = total;
    return true;
  }

  synchronized void failWaiters(Throwable failure) {
    while (hasWaiters()) {
      Waiter waiter = selectQueue().removeFirst();
      waiter.loop.execute(() -> waiter.result.completeExceptionally(failure));
    }
  }

  private synchronized void releaseBytes(int byteCount) {
    long total = reservedBytes - byteCount;
    reservedBytes = total;
    while (hasWaiters()) {
      SequencedSet<Waiter> queue = selectQueue();
      if (!tryReserveBytes(queue.getFirst().byteCount)) {
        return;
      }
      Waiter waiter = queue.removeFirst();
      waiter.loop.execute(() -> waiter.result.complete(new Reservation(this, waiter.byteCount)));
    }
  }

  private SequencedSet<Waiter> selectQueue() {
    if (urgentWaiters.isEmpty() || otherWaiters.isEmpty()) {
      return urgentWaiters.isEmpty() ? otherWaiters : urgentWaiters;
    }
    Waiter urgent = urgentWaiters.getFirst();
    long nowNanos = urgent.loop.ticker().nanoTime();
    return URGENT_WEIGHT * (nowNanos - urgent.startNanos)
            >= nowNanos - otherWaiters.getFirst().startNanos
        ? urgentWaiters
        : otherWaiters;
  }

  private void expireWaiter(Waiter waiter, long timeoutMillis) {
    synchronized (this) {
      if (!urgentWaiters.remove(waiter) && !otherWaiters.remove(waiter)) {
        return;
      }
      releaseBytes(0);
    }
    waiter.result.completeExceptionally(
        S3Error.SLOW_DOWN.withMessage("No transfer buffer was free for " + timeoutMillis + " ms."));
  }
}
