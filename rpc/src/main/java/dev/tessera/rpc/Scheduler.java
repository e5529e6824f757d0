package dev.tessera.rpc;

import java.util.concurrent.Executor;

/**
 * One thread with a monotonic clock and timers. Protocol classes are confined to a scheduler and
 * take no locks, so the same classes run on a Netty event loop and in the simulation.
 */
public interface Scheduler extends Executor {
  /** Returns monotonic milliseconds from an arbitrary origin. No safety rule depends on it. */
  long getMillis();

  /** Returns the same clock in nanoseconds, which orders the events of a process's schedulers. */
  default long getNanos() {
    return 1_000_000 * getMillis();
  }

  /** Runs {@code task} on this scheduler after {@code delayMillis}. Callable from any thread. */
  Timer schedule(long delayMillis, Runnable task);

  /** Like {@link #schedule}. A scheduler with a coarser clock rounds the delay up. */
  default Timer scheduleNanos(long delayNanos, Runnable task) {
    return schedule(Math.ceilDiv(delayNanos, 1_000_000), task);
  }

  /** Returns the shortest recent delay of the batching clients that this scheduler serves, or 0. */
  default long getClientDelayNanos() {
    return 0;
  }

  /** Runs {@code task} every {@code periodMillis}, starting one period from now. */
  default void scheduleRepeating(long periodMillis, Runnable task) {
    schedule(
        periodMillis,
        () -> {
          scheduleRepeating(periodMillis, task);
          task.run();
        });
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if it has not started. */
    void cancel();
  }
}
