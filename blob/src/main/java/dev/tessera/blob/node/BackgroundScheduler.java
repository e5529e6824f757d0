package dev.tessera.blob.node;

import dev.tessera.blob.store.Throttle;
import dev.tessera.protocol.task.TaskRpc;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.protocol.task.TaskStatus.Backlog;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's work that waits for disks and peers, so that event loops do not, and reports the
 * status of each periodic task: to {@code tessera task}, and as metrics with the tag {@code task}.
 */
public final class BackgroundScheduler implements AutoCloseable {
  /** One step of background work. */
  public interface Task {
    void runStep() throws IOException, InterruptedException;
  }

  private static final int MAX_QUEUED_TASKS = 8192;
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundScheduler.class);

  private final String disk;
  private final Thread.UncaughtExceptionHandler failureHandler;
  private final MeterRegistry metrics;
  private final List<ExecutorService> pools = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<PeriodicTask> tasks = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  /** Creates the scheduler of the work that belongs to no disk. */
  public BackgroundScheduler(MeterRegistry metrics) {
    this("", (_, failure) -> Futures.reportUncaught(failure), metrics);
  }

  /** {@code failureHandler} receives the exceptions that end the threads of {@code disk}. */
  public BackgroundScheduler(
      String disk, Thread.UncaughtExceptionHandler failureHandler, MeterRegistry metrics) {
    this.disk = disk;
    this.failureHandler = failureHandler;
    this.metrics = metrics;
  }

  /** Returns a pool with a bounded queue, whose threads end when they are idle. */
  public Executor createPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED_TASKS),
            Thread.ofPlatform()
                .name("blob-" + name + "-", 0)
                .daemon()
                .uncaughtExceptionHandler(failureHandler)
                .factory(),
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
   * Runs {@code task} after {@code initialDelayMillis}, and again {@code pauseMillis} after each
   * step. A step can block for hours, so each task has a thread. An {@link RpcException} only ends
   * the step; any other exception ends the thread, which closes a disk or halts a node.
   */
  public PeriodicTask scheduleTask(
      String name, long initialDelayMillis, long pauseMillis, Task task) {
    PeriodicTask periodicTask = new PeriodicTask(name, task);
    threads.add(
        Thread.ofPlatform()
            .name("blob-" + name)
            .daemon()
            .uncaughtExceptionHandler(failureHandler)
            .start(() -> periodicTask.repeatSteps(initialDelayMillis, pauseMillis)));
    tasks.add(periodicTask);
    return periodicTask;
  }

  /** Callable from any thread, and does not block. */
  public List<TaskStatus> describeTasks() {
    return tasks.stream().map(PeriodicTask::getStatus).toList();
  }

  /** Returns the tasks whose rate it has changed. Callable from any thread. */
  public List<TaskStatus> setRate(TaskRpc.SetRate request) {
    if (request.bytesPerSecond() < TaskRpc.MIN_BYTES_PER_SECOND) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "bytesPerSecond=%d is below %d"
              .formatted(request.bytesPerSecond(), TaskRpc.MIN_BYTES_PER_SECOND));
    }
    List<TaskStatus> changedTasks = new ArrayList<>();
    for (PeriodicTask task : tasks) {
      Throttle throttle = task.throttle;
      if (throttle != null
          && (request.disk().isEmpty() || request.disk().equals(disk))
          && (task.name + "-").startsWith(request.name() + "-")) {
        throttle.setBytesPerSecond(request.bytesPerSecond());
        LOG.info("Set task={} to bytesPerSecond={}", task.name, request.bytesPerSecond());
        changedTasks.add(task.getStatus());
      }
    }
    return changedTasks;
  }

  /** A scheduled task. */
  public final class PeriodicTask {
    private final String name;
    private final Task task;
    private final Counter stepCounter;
    private final AtomicInteger consecutiveFailureCount = new AtomicInteger();
    private volatile long stepStartNanos;
    private volatile boolean isRunning;
    private volatile String lastFailure = "";
    private volatile Supplier<@Nullable Backlog> backlogSupplier = () -> null;
    private volatile @Nullable Throttle throttle;

    private PeriodicTask(String name, Task task) {
      this.name = name;
      this.task = task;
      Tags tags = Tags.of("task", name);
      stepCounter = metrics.counter("tessera.blob.task.steps", tags);
      metrics.gauge("tessera.blob.task.consecutive.failures", tags, consecutiveFailureCount);
      metrics.gauge(
          "tessera.blob.task.running.seconds", tags, this, PeriodicTask::getRunningSeconds);
    }

    /** Reports the remaining work. Any thread calls {@code countSupplier}, which must not block. */
    public PeriodicTask reportBacklog(String unit, LongSupplier countSupplier) {
      backlogSupplier = () -> new Backlog(countSupplier.getAsLong(), unit);
      return this;
    }

    /** Lets an operator change the rate of {@code taskThrottle} under this task's name. */
    public void exposeThrottle(Throttle taskThrottle) {
      throttle = taskThrottle;
    }

    private TaskStatus getStatus() {
      int failureCount = consecutiveFailureCount.get();
      Throttle current = throttle;
      return new TaskStatus(
          name,
          (long) Math.ceil(1000 * getRunningSeconds()),
          (long) stepCounter.count(),
          failureCount,
          failureCount == 0 ? "" : lastFailure,
          backlogSupplier.get(),
          current == null ? 0 : current.getBytesPerSecond(),
          disk);
    }

    private double getRunningSeconds() {
      return isRunning ? (System.nanoTime() - stepStartNanos) / 1e9 : 0;
    }

    private void repeatSteps(long initialDelayMillis, long pauseMillis) {
      try {
        for (long delayMillis = initialDelayMillis; !closed; delayMillis = pauseMillis) {
          Thread.sleep(delayMillis);
          runStep();
        }
      } catch (InterruptedException _) {
        LOG.debug("Stopped task={}", name);
      } catch (IOException failure) {
        if (!closed) {
          throw new UncheckedIOException(failure);
        }
      }
    }

    private void runStep() throws IOException, InterruptedException {
      stepStartNanos = System.nanoTime();
      isRunning = true;
      try {
        task.runStep();
        consecutiveFailureCount.set(0);
        stepCounter.increment();
      } catch (RpcException failure) {
        lastFailure = String.valueOf(failure.getMessage());
        consecutiveFailureCount.incrementAndGet();
        LOG.info("A step of task={} failed and will be repeated: {}", name, failure.getMessage());
      } finally {
        isRunning = false;
      }
    }
  }

  /** Interrupts the periodic tasks, and waits for them and for the queued tasks of the pools. */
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
