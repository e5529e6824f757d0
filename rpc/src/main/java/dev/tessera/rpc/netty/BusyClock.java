package dev.tessera.rpc.netty;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The elapsed time in which a polling event loop had work. Unlike CPU time, it includes the waits
 * for a core and the time that a hypervisor withholds, so it shows every saturated loop.
 */
public final class BusyClock {
  private static final ThreadLocal<BusyClock> CLOCKS = ThreadLocal.withInitial(BusyClock::new);

  private final AtomicLong totalNanos = new AtomicLong();
  private long startNanos = System.nanoTime();

  private BusyClock() {}

  /** Returns the clock of the calling thread. */
  public static BusyClock getCurrent() {
    return CLOCKS.get();
  }

  /** Returns the sum of the finished intervals. Callable from any thread. */
  public long getNanos() {
    return totalNanos.getOpaque();
  }

  /** Adds the current interval, which can be long. Call it on the clock's event loop. */
  public long getNanosUntilNow() {
    return totalNanos.getPlain() + System.nanoTime() - startNanos;
  }

  void startInterval(long nanos) {
    startNanos = nanos;
  }

  void finishInterval(long nanos) {
    totalNanos.setOpaque(totalNanos.getPlain() + nanos - startNanos);
  }
}
