package dev.tessera.rpc.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy event loop poll on a fixed period instead of waiting for each event. Waking a
 * waiting thread costs the sender more than a whole small request does, and a loop that sleeps on a
 * timer is woken by nobody. A loop with few events waits as usual, so it adds no latency.
 */
final class PollingIoHandler implements IoHandler {
  private static final long POLL_PERIOD_NANOS = 250_000;
  private static final long WINDOW_NANOS = 8_000_000;

  /** Polling pays from about three events per period. */
  private static final long MIN_BUSY_EVENTS_PER_SECOND = 12_000;

  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return 0;
        }
      };

  private final IoHandler delegate;
  private long windowStartNanos = System.nanoTime();
  private long nextPollNanos = windowStartNanos;
  private long windowEventCount;
  private boolean polling;

  PollingIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      polling = windowEventCount * 1_000_000_000 / windowNanos >= MIN_BUSY_EVENTS_PER_SECOND;
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
    long sleepNanos = polling && context.canBlock() ? Math.max(0, nextPollNanos - nowNanos) : 0;
    LockSupport.parkNanos(sleepNanos);
    nextPollNanos = nowNanos + sleepNanos + POLL_PERIOD_NANOS;
    int eventCount = delegate.run(polling ? NON_BLOCKING : context);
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
}
