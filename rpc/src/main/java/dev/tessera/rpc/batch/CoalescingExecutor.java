package dev.tessera.rpc.batch;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the short tasks of one event loop iteration to a pool together, so that several share the
 * wake-up of a thread. A task that still waits 1 ms later gets a thread of its own, so a read of
 * the disk delays no other for longer. Thread-safe.
 */
public final class CoalescingExecutor implements Executor {
  static final int MAX_QUEUED_TASK_COUNT = 256;
  private static final int TASKS_PER_THREAD = 4;
  private static final long MAX_WAIT_MILLIS = 1;

  private final Executor pool;
  private final Supplier<@Nullable Scheduler> findLoop;
  private final Queue<Runnable> tasks = new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT);
  private final Runnable worker = this::runTasks;

  // Confined to the loop.
  private long queuedCount;
  private boolean isDispatchScheduled;
  private boolean isCheckScheduled;

  /**
   * Wraps {@code pool}.
   *
   * @param findLoop returns the scheduler of the calling thread, which is always the same one, or
   *     null if that thread's tasks go to the pool at once
   */
  public CoalescingExecutor(Executor pool, Supplier<@Nullable Scheduler> findLoop) {
    this.pool = pool;
    this.findLoop = findLoop;
  }

  @Override
  public void execute(Runnable task) {
    Scheduler loop = findLoop.get();
    if (loop == null || !tasks.offer(task)) {
      pool.execute(task);
      return;
    }
    queuedCount++;
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      loop.execute(() -> {
        isDispatchScheduled = false;
        startWorkers(loop, Math.ceilDiv(tasks.size(), TASKS_PER_THREAD));
      });
    }
  }

  /** Afterwards each queued task has a worker, or a check is scheduled. */
  private void startWorkers(Scheduler loop, long workerCount) {
    int startedCount = 0;
    try {
      for (; startedCount < workerCount; startedCount++) {
        pool.execute(worker);
      }
    } catch (RejectedExecutionException _) {
      // The check tries again.
    }
    if (startedCount < tasks.size() && !isCheckScheduled) {
      isCheckScheduled = true;
      long checkedCount = queuedCount;
      loop.schedule(
          MAX_WAIT_MILLIS,
          () -> {
            isCheckScheduled = false;
            startWorkers(loop, tasks.size() - (queuedCount - checkedCount));
          });
    }
  }

  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        task.run();
      } catch (RuntimeException | Error defect) {
        Futures.reportUncaught(defect);
      }
    }
  }
}
