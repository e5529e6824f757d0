package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one message per interval, because a peer or client retries many times a second. */
public final class ThrottledLog {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Logger logger;
  private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());

  public ThrottledLog(Class<?> owner) {
    logger = LoggerFactory.getLogger(owner);
  }

  public void warn(String format, Object... arguments) {
    if (tryStartInterval()) {
      logger.warn(format, arguments);
    }
  }

  public void error(String format, Object... arguments) {
    if (tryStartInterval()) {
      logger.error(format, arguments);
    }
  }

  private boolean tryStartInterval() {
    long nowNanos = System.nanoTime();
    long dueNanos = nextNanos.get();
    return nowNanos - dueNanos >= 0 && nextNanos.compareAndSet(dueNanos, nowNanos + INTERVAL_NANOS);
  }
}
