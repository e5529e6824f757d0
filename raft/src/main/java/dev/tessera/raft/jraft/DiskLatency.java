package dev.tessera.raft.jraft;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** Times the log writes of a process, and remembers a slow one for a while. Thread-safe. */
final class DiskLatency {
  static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Timer writeTimer;
  private volatile long suspectedUntilNanos = System.nanoTime();

  DiskLatency(MeterRegistry meters) {
    writeTimer = meters.timer("tessera.raft.log.sync");
  }

  void recordWrite(long durationNanos) {
    writeTimer.record(durationNanos, TimeUnit.NANOSECONDS);
    if (durationNanos > SLOW_WRITE_NANOS) {
      markSlow();
    }
  }

  void markSlow() {
    suspectedUntilNanos = System.nanoTime() + SUSPICION_NANOS;
  }

  boolean isSlow() {
    return suspectedUntilNanos - System.nanoTime() > 0;
  }
}
