package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning per interval, because a failing peer retries many times a second. */
final class ThrottledLog {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Logger logger;
  private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());

  ThrottledLog(Class<?> owner) {
    logger = LoggerFactory.getLogger(owner);
  }

  void warn(String format, Object... arguments) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextNanos.get();
    if (nowNanos - dueNanos >= 0 && nextNanos.compareAndSet(dueNanos, nowNanos + INTERVAL_NANOS)) {
      logger.warn(format, arguments);
    }
  }
}
