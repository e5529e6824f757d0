package dev.tessera.raft.jraft.support;

import dev.tessera.rpc.Scheduler;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A {@link Scheduler} on an executor with one thread. */
public record ExecutorScheduler(ScheduledExecutorService executor) implements Scheduler {
  @Override
  public long getMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    Future<?> future = executor.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }
}
