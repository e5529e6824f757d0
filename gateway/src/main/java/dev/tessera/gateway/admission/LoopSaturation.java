package dev.tessera.gateway.admission;

import java.util.function.LongSupplier;

/** Decides, from one window to the next, whether an event loop has no idle time to spare. */
final class LoopSaturation {
  /** Above the utilization at which a gateway starts to use another event loop. */
  private static final double SATURATED_UTILIZATION = 0.8;

  /** One such window counts at once, before the smoothed value has followed. */
  private static final double FULL_WINDOW_UTILIZATION = 0.9;

  /** Without smoothing, the clients' backoff after one window of shedding would cause the next. */
  private static final double SMOOTHING_MILLIS = 500;

  /** After this many unsaturated windows in a row, earlier windows no longer count. */
  private static final int RECOVERY_WINDOW_COUNT = 3;

  private final LongSupplier busyClock;
  private long windowStartBusyNanos;
  private double utilization;
  private double windowUtilization;
  private long unsaturatedWindowCount;

  /** {@code busyClock} returns the nanoseconds in which the event loop has had work. */
  LoopSaturation(LongSupplier busyClock) {
    this.busyClock = busyClock;
    this.windowStartBusyNanos = busyClock.getAsLong();
  }

  boolean isSaturated() {
    return utilization >= SATURATED_UTILIZATION;
  }

  /** Returns whether the loop had almost no idle time in the last window. */
  boolean wasWindowFull() {
    return windowUtilization > FULL_WINDOW_UTILIZATION;
  }

  /** Ends a window of {@code elapsedMillis}. */
  void startWindow(long elapsedMillis) {
    long busyNanos = busyClock.getAsLong() - windowStartBusyNanos;
    windowStartBusyNanos += busyNanos;
    double busyMillis = busyNanos / 1e6;
    utilization =
        (utilization * SMOOTHING_MILLIS + busyMillis) / (SMOOTHING_MILLIS + (double) elapsedMillis);
    windowUtilization = busyMillis / elapsedMillis;
    unsaturatedWindowCount =
        windowUtilization < SATURATED_UTILIZATION ? unsaturatedWindowCount + 1 : 0;
    if (wasWindowFull()) {
      utilization = Math.max(utilization, SATURATED_UTILIZATION);
    } else if (unsaturatedWindowCount >= RECOVERY_WINDOW_COUNT && isSaturated()) {
      utilization = windowUtilization;
    }
  }
}
