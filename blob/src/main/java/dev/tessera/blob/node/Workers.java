package dev.tessera.blob.node;

import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that wait for disks and peers, so that event loops do not. */
public final class Workers implements AutoCloseable {
  /** One step of background work. */
  public interface Task {
    void runStep() throws IOException, InterruptedException;
  }

  private static final int MAX_QUEUED_TASKS = 8192;
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  /** Returns a pool with a bounded queue, whose threads end when they are idle. */
  public Executor createPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
            Thread.ofPlatform().name("blob-" + name + "-", 0).daemon().factory(),
            (_, executor) -> {
              if (!executor.isShutdown()) {
                throw new RejectedExecutionException("Queue of pool=" + name + " is full");
              }
            });
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return pool;
  }

  /**
   * Runs {@code task} repeatedly on its own thread, first after {@code initialDelayMillis}. A
   * failed call to a peer only ends the step; any other exception ends the thread, which halts a
   * node.
   */
  public void startPeriodic(String name, long initialDelayMillis, long pauseMillis, Task task) {
    threads.add(
        Thread.ofPlatform()
            .name("blob-" + name)
            .daemon()
            .start(() -> repeatTask(initialDelayMillis, pauseMillis, task)));
  }

  private void repeatTask(long initialDelayMillis, long pauseMillis, Task task) {
    try {
      for (long delayMillis = initialDelayMillis; !closed; delayMillis = pauseMillis) {
        Thread.sleep(delayMillis);
        try {
          task.runStep();
        } catch (RpcException failure) {
          LOG.info("Background step failed and will be repeated: {}", failure.getMessage());
        }
      }
    } catch (InterruptedException _) {
      LOG.debug("Background thread stopped");
    } catch (IOException failure) {
      if (!closed) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** Interrupts the background threads, and waits for them and for all queued tasks. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    pools.forEach(ExecutorService::close);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
