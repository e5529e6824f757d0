package dev.tessera.raft.jraft.support;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates executors whose daemon threads exist only while they have work. */
public final class Threads {
  static final long IDLE_SECONDS = 30;

  private Threads() {}

  public static ThreadPoolExecutor createPool(String name, int maxThreads, int maxQueuedTasks) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            maxThreads,
            maxThreads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(maxQueuedTasks),
            createFactory(name));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Creates a single timer thread. Shutdown drops its delayed tasks and ignores new ones. */
  public static ScheduledExecutorService createTimer(String name) {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1, createFactory(name), new ThreadPoolExecutor.DiscardPolicy());
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(IDLE_SECONDS, TimeUnit.SECONDS);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }
}
