package dev.tessera.rpc.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Makes a busy event loop poll on a fixed period instead of waiting for each event. Waking a
 * waiting thread costs the sender more than a whole small request does, and a loop that sleeps on a
 * timer is woken by nobody. A loop with few events, or with a period of 0, waits as usual, so it
 * adds no latency.
 */
final class PollingIoHandler implements IoHandler {
  private static final long WINDOW_NANOS = 8_000_000;

  private final IoHandler delegate;
  private final LongSupplier periodSupplier;
  private final int minEventsPerPeriod;
  private long periodNanos;
  private long windowStartNanos = System.nanoTime();
  private long nextPollNanos = windowStartNanos;
  private long windowEventCount;
  private boolean polling;

  /** Polling starts at a mean of {@code minEventsPerPeriod} ready channels. */
  PollingIoHandler(IoHandler delegate, LongSupplier periodSupplier, int minEventsPerPeriod) {
    this.minEventsPerPeriod = minEventsPerPeriod;
    this.periodSupplier = periodSupplier;
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      periodNanos = periodSupplier.getAsLong();
      polling = windowEventCount * periodNanos >= minEventsPerPeriod * windowNanos;
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
    long sleepNanos = polling && context.canBlock() ? Math.max(0, nextPollNanos - nowNanos) : 0;
    BusyClock clock = BusyClock.getCurrent();
    clock.finishInterval(nowNanos);
    LockSupport.parkNanos(sleepNanos);
    nextPollNanos = nowNanos + sleepNanos + periodNanos;
    Iteration iteration = new Iteration(context, polling);
    int eventCount = delegate.run(iteration);
    clock.startInterval(System.nanoTime() - iteration.activeNanos);
    windowEventCount += eventCount;
    return eventCount;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  /** The context of one call of the delegate, which must not block if {@code isPolling}. */
  private static final class Iteration implements IoHandlerContext {
    private final IoHandlerContext context;
    private final boolean isPolling;
    private long activeNanos;

    Iteration(IoHandlerContext context, boolean isPolling) {
      this.context = context;
      this.isPolling = isPolling;
    }

    @Override
    public boolean canBlock() {
      return !isPolling && context.canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return isPolling ? 0 : context.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return isPolling ? 0 : context.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      activeNanos = nanos;
    }
  }
}
