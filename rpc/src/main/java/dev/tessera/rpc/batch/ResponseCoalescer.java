package dev.tessera.rpc.batch;

import dev.tessera.rpc.Scheduler;

/**
 * Gives each request packet of a client that flushes on a timer one response packet. Confined to
 * the scheduler of its server connection.
 *
 * <p>A packet's requests form a <em>window</em>. Their responses leave when all are ready, or after
 * an eighth of the client's delay. A later response, such as that of a write, leaves with those of
 * the next window, or else shortly after that was due.
 */
public final class ResponseCoalescer {
  private static final int WINDOWS_PER_DELAY = 8;
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Runnable flushResponses;
  private final Runnable checkTask = this::checkResponses;
  private long windowNumber;
  private long windowEndNanos = Long.MIN_VALUE;
  private int runningCount;
  private long dueNanos = NEVER;
  private boolean isCheckScheduled;
  private Scheduler.Timer timer = () -> {};
  private long timerNanos = NEVER;

  public ResponseCoalescer(Scheduler scheduler, Runnable flushResponses) {
    this.scheduler = scheduler;
    this.flushResponses = flushResponses;
  }

  /**
   * Returns the period with which a server may poll, so that a window has ended at its next poll.
   */
  public static long getPollPeriodNanos(long delayNanos) {
    return delayNanos / (WINDOWS_PER_DELAY - 1);
  }

  /** Returns the window of a request whose client flushes every {@code delayNanos}. */
  public long recordRequest(long delayNanos) {
    long nowNanos = scheduler.getNanos();
    if (nowNanos >= windowEndNanos) {
      windowNumber++;
      windowEndNanos = nowNanos + delayNanos / WINDOWS_PER_DELAY;
      runningCount = 0;
      if (dueNanos != NEVER) {
        advanceDueTime(windowEndNanos);
      }
    }
    runningCount++;
    return windowNumber;
  }

  /** Arranges the flush of a response that has been queued. */
  public void recordResponse(long window, long delayNanos) {
    if (window == windowNumber) {
      runningCount--;
    }
    long nowNanos = scheduler.getNanos();
    advanceDueTime(
        // A polling server sees a response that was in time only after the window's end.
        nowNanos - delayNanos / WINDOWS_PER_DELAY < windowEndNanos
            ? windowEndNanos
            : nowNanos + delayNanos + delayNanos / WINDOWS_PER_DELAY);
  }

  /** The check follows the iteration, in which more requests of the packet may start. */
  private void advanceDueTime(long nanos) {
    dueNanos = Math.min(dueNanos, nanos);
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.execute(checkTask);
    }
  }

  private void checkResponses() {
    isCheckScheduled = false;
    long nowNanos = scheduler.getNanos();
    if (nowNanos >= dueNanos || (nowNanos < windowEndNanos && runningCount == 0)) {
      flush();
    } else if (dueNanos < timerNanos) {
      timer.cancel();
      timerNanos = dueNanos;
      timer = scheduler.scheduleNanos(dueNanos - nowNanos, this::flush);
    }
  }

  private void flush() {
    timer.cancel();
    timerNanos = NEVER;
    dueNanos = NEVER;
    windowEndNanos = Long.MIN_VALUE;
    flushResponses.run();
  }
}
