package dev.tessera.rpc.batch;

import dev.tessera.rpc.Scheduler;

/**
 * Gives each request packet of a client that flushes on a timer one response packet. Confined to
 * the scheduler of its server connection.
 *
 * <p>A packet's reads form a <em>window</em>. Their responses leave when all are ready, or after a
 * quarter of the client's delay. A later one gets its own packet. No window waits for a write,
 * whose response leaves with those of the next window, or else shortly after that was due.
 */
public final class ResponseCoalescer {
  private static final int WINDOWS_PER_DELAY = 4;

  /** A window ends just before the second poll after its start. */
  private static final int POLLS_PER_DELAY = 2 * WINDOWS_PER_DELAY - 1;

  private static final long NO_WINDOW = -1;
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

  /** Returns the period with which the server of a client with {@code delayNanos} may poll. */
  public static long getPollPeriodNanos(long delayNanos) {
    return delayNanos / POLLS_PER_DELAY;
  }

  /** Returns the window of a request whose client flushes every {@code delayNanos}. */
  public long recordRequest(long delayNanos, boolean waitsForCommit) {
    long nowNanos = scheduler.getNanos();
    if (nowNanos >= windowEndNanos) {
      windowNumber++;
      windowEndNanos = nowNanos + delayNanos / WINDOWS_PER_DELAY;
      runningCount = 0;
      if (dueNanos != NEVER) {
        advanceDueTime(windowEndNanos);
      }
    }
    if (waitsForCommit) {
      return NO_WINDOW;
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
    if (nowNanos < windowEndNanos) {
      advanceDueTime(windowEndNanos);
    } else if (window == NO_WINDOW) {
      advanceDueTime(nowNanos + delayNanos + delayNanos / WINDOWS_PER_DELAY);
    } else {
      advanceDueTime(nowNanos);
    }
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
