package dev.tessera.node;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides how long a gateway warms up before it listens. It does so while it waits for the cluster,
 * and then while another gateway is busy: otherwise the load is low enough for a cold JVM, or
 * clients are waiting for this gateway.
 */
final class WarmUpPolicy {
  static final long MAX_DURATION_MILLIS = 10_000;
  static final long PERIOD_MILLIS = 1_000;

  /** The compiler counts as idle below this many milliseconds of work in each period. */
  private static final long MIN_COMPILATION_MILLIS = 250;

  private final LongSupplier clockMillis;
  private final LongSupplier compilationMillis;
  private final BooleanSupplier awaitsCluster;
  private final BooleanSupplier hasBusyPeer;
  private final long startMillis;
  private boolean hasEnded;
  private long nextCheckMillis;
  private long previousCompilationMillis = -MIN_COMPILATION_MILLIS;

  WarmUpPolicy(
      LongSupplier clockMillis,
      LongSupplier compilationMillis,
      BooleanSupplier awaitsCluster,
      BooleanSupplier hasBusyPeer) {
    this.awaitsCluster = awaitsCluster;
    this.clockMillis = clockMillis;
    this.compilationMillis = compilationMillis;
    this.hasBusyPeer = hasBusyPeer;
    this.startMillis = clockMillis.getAsLong();
    this.nextCheckMillis = startMillis;
  }

  boolean shouldContinue() {
    long nowMillis = clockMillis.getAsLong();
    if (hasEnded || nowMillis - startMillis >= MAX_DURATION_MILLIS) {
      return false;
    }
    if (nowMillis < nextCheckMillis || awaitsCluster.getAsBoolean()) {
      return true;
    }
    nextCheckMillis = nowMillis + PERIOD_MILLIS;
    long recentMillis = compilationMillis.getAsLong() - previousCompilationMillis;
    previousCompilationMillis += recentMillis;
    hasEnded = recentMillis < MIN_COMPILATION_MILLIS || !hasBusyPeer.getAsBoolean();
    return !hasEnded;
  }
}
