package dev.tessera.rpc.netty;

import dev.tessera.rpc.batch.ResponseCoalescer;
import io.netty.channel.EventLoop;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An event loop that serves the connections of clients that flush on a timer, and polls at a
 * fraction of their delay (journal/storage-wake-ups.md). Neither their packets nor the completions
 * of other threads then wake a thread. While it is saturated, it returns connections to the
 * server's other loops.
 */
final class PacedLoop {
  private static final long CHECK_PERIOD_MILLIS = 100;
  private static final double MAX_BUSY_SHARE_FOR_ARRIVALS = 0.65;
  private static final double MIN_BUSY_SHARE_FOR_DEPARTURES = 0.85;
  private static final int MAX_MOVES_PER_CHECK = 4;

  /** The shortest delay of a client counts for one to two of these periods. */
  private static final long DELAY_PERIOD_NANOS = 50_000_000;

  /** A packet would otherwise also cause a timer's or a completion's wake-up. */
  private static final int MIN_EVENTS_PER_POLL = 1;

  private final EventLoop eventLoop;
  private final AtomicInteger arrivalPermits = new AtomicInteger(MAX_MOVES_PER_CHECK);

  // Confined to the event loop.
  private int departurePermits;
  private long lastCheckNanos = System.nanoTime();
  private long lastBusyNanos;
  private long delayPeriodStartNanos = lastCheckNanos;
  private long currentMinDelayNanos = Long.MAX_VALUE;
  private long previousMinDelayNanos = Long.MAX_VALUE;

  PacedLoop(String name) {
    eventLoop =
        EventLoops.createPollingGroup(name, 1, this::getPollPeriodNanos, MIN_EVENTS_PER_POLL)
            .next();
  }

  void start() {
    new NettyScheduler(eventLoop).scheduleRepeating(CHECK_PERIOD_MILLIS, this::updatePermits);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /**
   * Returns the loop for a connection that is on the calling loop, and can move now.
   *
   * @param delayNanos the delay of the connection's last call
   */
  EventLoop selectLoop(EventLoop homeLoop, long delayNanos) {
    if (delayNanos == 0) {
      return homeLoop;
    }
    if (!eventLoop.inEventLoop()) {
      return arrivalPermits.get() > 0 && arrivalPermits.decrementAndGet() >= 0
          ? eventLoop
          : homeLoop;
    }
    currentMinDelayNanos = Math.min(currentMinDelayNanos, delayNanos);
    if (departurePermits > 0) {
      departurePermits--;
      return homeLoop;
    }
    return eventLoop;
  }

  private long getPollPeriodNanos() {
    long nowNanos = System.nanoTime();
    if (nowNanos - delayPeriodStartNanos >= DELAY_PERIOD_NANOS) {
      delayPeriodStartNanos = nowNanos;
      previousMinDelayNanos = currentMinDelayNanos;
      currentMinDelayNanos = Long.MAX_VALUE;
    }
    long delayNanos = Math.min(previousMinDelayNanos, currentMinDelayNanos);
    return delayNanos == Long.MAX_VALUE ? 0 : ResponseCoalescer.getPollPeriodNanos(delayNanos);
  }

  private void updatePermits() {
    long nowNanos = System.nanoTime();
    long busyNanos = BusyClock.getCurrent().getNanosUntilNow();
    double busyShare = (double) (busyNanos - lastBusyNanos) / (nowNanos - lastCheckNanos);
    lastCheckNanos = nowNanos;
    lastBusyNanos = busyNanos;
    arrivalPermits.set(busyShare <= MAX_BUSY_SHARE_FOR_ARRIVALS ? MAX_MOVES_PER_CHECK : 0);
    departurePermits = busyShare >= MIN_BUSY_SHARE_FOR_DEPARTURES ? MAX_MOVES_PER_CHECK : 0;
  }
}
