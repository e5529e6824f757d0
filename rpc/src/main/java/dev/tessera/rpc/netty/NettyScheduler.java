package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;

/**
 * A {@link Scheduler} on a Netty event loop. An exception from a task goes to the thread's uncaught
 * exception handler. Tasks submitted after the loop's shutdown are dropped.
 */
public final class NettyScheduler implements Scheduler {
  private final EventLoop eventLoop;
  private final LongSupplier clientDelayNanos;
  private volatile boolean repeatsTasks = true;

  public NettyScheduler(EventLoop eventLoop) {
    this(eventLoop, () -> 0);
  }

  NettyScheduler(EventLoop eventLoop, LongSupplier clientDelayNanos) {
    this.clientDelayNanos = clientDelayNanos;
    this.eventLoop = eventLoop;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getMillis() {
    return getNanos() / 1_000_000;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getClientDelayNanos() {
    return clientDelayNanos.getAsLong();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException exception) {
      ignoreAfterShutdown(exception);
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return scheduleNanos(MILLISECONDS.toNanos(delayMillis), task);
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    try {
      Future<?> future = eventLoop.schedule(() -> runTask(task), delayNanos, NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException exception) {
      ignoreAfterShutdown(exception);
      return () -> {};
    }
  }

  @Override
  public void scheduleRepeating(long periodMillis, Runnable task) {
    if (repeatsTasks) {
      Scheduler.super.scheduleRepeating(periodMillis, task);
    }
  }

  /** Ends each repeating task after its next run. Callable from any thread. */
  public void cancelRepeatingTasks() {
    repeatsTasks = false;
  }

  private void ignoreAfterShutdown(RejectedExecutionException exception) {
    if (!eventLoop.isShuttingDown()) {
      throw exception;
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error defect) {
      Futures.reportUncaught(defect);
    }
  }
}
