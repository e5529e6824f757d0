package dev.tessera.s3.server;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Lets only a few fast uploads read their sockets in one iteration of an event loop, in round-robin
 * order. Otherwise each hop of a small request would wait for one read of every upload. The loop
 * never idles while an upload waits (journal/fair-sharing.md).
 */
final class BulkReadQueue {
  /** A read of this many body bytes indicates that the socket holds more. */
  static final int MIN_BULK_READ_BYTES = 32 << 10;

  /** The bulk reads of an iteration with few other reads: about 0.1 ms of work. */
  static final int QUANTUM_READ_COUNT = 2;

  /**
   * An upload that has waited this long reads in the next iteration. It is well below the duration
   * from which {@link Exchange} counts a hold against the write's deadline.
   */
  static final long MAX_WAIT_NANOS = 20_000_000;

  private record Waiter(Runnable resumption, long startNanos) {}

  private final Executor nextIteration;
  private final LongSupplier clockNanos;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private boolean isQuantumScheduled;

  // Since the last quantum.
  private int bulkReadCount;
  private int otherReadCount;

  /** {@code nextIteration} runs a task once the loop has processed its current events. */
  BulkReadQueue(Executor nextIteration, LongSupplier clockNanos) {
    this.nextIteration = nextIteration;
    this.clockNanos = clockNanos;
  }

  /**
   * Notes a read of a socket, and returns whether its connection may read again. If not, it must
   * call {@link #addWaiter}.
   *
   * @param bodyByteCount the bytes that the read has added to an unfinished body
   */
  boolean recordRead(int bodyByteCount) {
    if (bodyByteCount < MIN_BULK_READ_BYTES) {
      otherReadCount += isQuantumScheduled ? 1 : 0;
      return true;
    }
    scheduleQuantum();
    return ++bulkReadCount <= QUANTUM_READ_COUNT && waiters.isEmpty();
  }

  /** Runs {@code resumption}, which must not throw, when its connection may read again. */
  void addWaiter(Runnable resumption) {
    waiters.add(new Waiter(resumption, clockNanos.getAsLong()));
  }

  private void scheduleQuantum() {
    if (!isQuantumScheduled) {
      isQuantumScheduled = true;
      nextIteration.execute(this::resumeWaiters);
    }
  }

  /**
   * Uploads get at least one read for each other read, so a flood of small requests starves none.
   */
  private void resumeWaiters() {
    int remainingCount = Math.max(QUANTUM_READ_COUNT, otherReadCount);
    long nowNanos = clockNanos.getAsLong();
    isQuantumScheduled = false;
    bulkReadCount = 0;
    otherReadCount = 0;
    while (!waiters.isEmpty()
        && (remainingCount-- > 0 || nowNanos - waiters.element().startNanos >= MAX_WAIT_NANOS)) {
      waiters.remove().resumption.run();
    }
    if (!waiters.isEmpty()) {
      scheduleQuantum();
    }
  }
}
