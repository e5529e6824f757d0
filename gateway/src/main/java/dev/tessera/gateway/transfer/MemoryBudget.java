package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.s3.S3Error;
import io.netty.util.concurrent.EventExecutor;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A process-wide limit on buffered bytes. Waiters are served in arrival order. Thread-safe. */
public final class MemoryBudget {
  private static final long MAX_WAIT_MILLIS = 20_000;

  private final long capacityBytes;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private volatile long reservedBytes;

  /** Reserved bytes, of no budget if it is null. The holder calls {@link #release} exactly once. */
  public record Reservation(@Nullable MemoryBudget budget, int byteCount) {
    public void release() {
      if (budget != null) {
        budget.releaseBytes(byteCount);
      }
    }
  }

  private record Waiter(int byteCount, EventExecutor loop, CompletableFuture<Reservation> result) {}

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether transfers should use smaller and fewer buffers, so that more of them fit. */
  boolean isUnderPressure() {
    return reservedBytes > capacityBytes / 2;
  }

  /** Reserves {@code byteCount} bytes. The future completes on {@code loop}, the calling thread. */
  public CompletableFuture<Reservation> reserveBytes(int byteCount, EventExecutor loop) {
    Waiter waiter;
    synchronized (this) {
      if (waiters.isEmpty() && tryReserveBytes(byteCount)) {
        return completedFuture(new Reservation(this, byteCount));
      }
      waiter = new Waiter(byteCount, loop, new CompletableFuture<>());
      waiters.add(waiter);
    }
    Future<?> timeout =
        loop.schedule(() -> expireWaiter(waiter), MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    waiter.result.thenRun(() -> timeout.cancel(false));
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

  private synchronized void releaseBytes(int byteCount) {
    long total = reservedBytes - byteCount;
    reservedBytes = total;
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (!tryReserveBytes(waiter.byteCount)) {
        return;
      }
      iterator.remove();
      waiter.loop.execute(() -> waiter.result.complete(new Reservation(this, waiter.byteCount)));
    }
  }

  private void expireWaiter(Waiter waiter) {
    synchronized (this) {
      if (!waiters.remove(waiter)) {
        return;
      }
      releaseBytes(0);
    }
    waiter.result.completeExceptionally(
        S3Error.SLOW_DOWN.withMessage(
            "No transfer buffer was free for " + MAX_WAIT_MILLIS + " ms."));
  }
}
