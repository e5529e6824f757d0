package dev.tessera.rpc.netty;

import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.CoalescingExecutor;
import dev.tessera.rpc.batch.ResponseCoalescer;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that serves the connections of clients that flush on a timer, and polls at a
 * fraction of their delay (journal/storage-wake-ups.md). Neither their packets nor the completions
 * of other threads then wake a thread. While it is saturated, it returns connections to the
 * server's other loops.
 */
public final class PacedLoop {
  private static final long CHECK_PERIOD_MILLIS = 100;
  private static final double MAX_BUSY_SHARE_FOR_ARRIVALS = 0.65;
  private static final double MIN_BUSY_SHARE_FOR_DEPARTURES = 0.85;
  private static final int MAX_MOVES_PER_CHECK = 4;

  /** A packet would otherwise also cause a timer's or a completion's wake-up. */
  private static final int MIN_EVENTS_PER_POLL = 1;

  private static final long NO_DELAY = Long.MAX_VALUE;
  private static final ThreadLocal<@Nullable Scheduler> CURRENT = new ThreadLocal<>();

  private final EventLoop eventLoop;
  private final NettyScheduler scheduler;
  private final AtomicInteger arrivalPermits = new AtomicInteger(MAX_MOVES_PER_CHECK);

  // The delays of all connections in this period and the one before.
  private final AtomicLong currentMinDelayNanos = new AtomicLong(NO_DELAY);
  private volatile long previousMinDelayNanos = NO_DELAY;

  // Confined to the event loop.
  private int departurePermits;
  private long lastCheckNanos = System.nanoTime();
  private long lastBusyNanos;

  PacedLoop(String name) {
    eventLoop =
        EventLoops.createPollingGroup(name, 1, this::getPollPeriodNanos, MIN_EVENTS_PER_POLL)
            .next();
    scheduler = new NettyScheduler(eventLoop, this::getClientDelayNanos);
  }

  /** Returns an executor for {@code pool} that coalesces the tasks of the process's paced loop. */
  public static Executor coalesceTasks(Executor pool) {
    return new CoalescingExecutor(pool, CURRENT::get);
  }

  void start() {
    scheduler.execute(() -> CURRENT.set(scheduler));
    scheduler.scheduleRepeating(CHECK_PERIOD_MILLIS, this::startPeriod);
  }

  NettyScheduler getScheduler() {
    return scheduler;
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
    if (delayNanos < currentMinDelayNanos.get()) {
      currentMinDelayNanos.accumulateAndGet(delayNanos, Math::min);
    }
    if (!eventLoop.inEventLoop()) {
      return arrivalPermits.get() > 0 && arrivalPermits.decrementAndGet() >= 0
          ? eventLoop
          : homeLoop;
    }
    if (departurePermits > 0) {
      departurePermits--;
      return homeLoop;
    }
    return eventLoop;
  }

  private long getClientDelayNanos() {
    long delayNanos = Math.min(previousMinDelayNanos, currentMinDelayNanos.get());
    return delayNanos == NO_DELAY ? 0 : delayNanos;
  }

  private long getPollPeriodNanos() {
    return ResponseCoalescer.getPollPeriodNanos(getClientDelayNanos());
  }

  private void startPeriod() {
    previousMinDelayNanos = currentMinDelayNanos.getAndSet(NO_DELAY);
    long nowNanos = System.nanoTime();
    long busyNanos = BusyClock.getCurrent().getNanosUntilNow();
    double busyShare = (double) (busyNanos - lastBusyNanos) / (nowNanos - lastCheckNanos);
    lastCheckNanos = nowNanos;
    lastBusyNanos = busyNanos;
    arrivalPermits.set(busyShare <= MAX_BUSY_SHARE_FOR_ARRIVALS ? MAX_MOVES_PER_CHECK : 0);
    departurePermits = busyShare >= MIN_BUSY_SHARE_FOR_DEPARTURES ? MAX_MOVES_PER_CHECK : 0;
  }
}
