package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One run of a process, from its start to its crash: threads, clock and RPC handlers. */
final class SimulatedProcess implements RpcServer {
  private static final int LATE_TASK_DELAY_MICROS = 3_000;

  private final Simulator simulator;
  private final int maxTaskDelayMicros;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final List<SimulatedTimer> suspendedTimers = new ArrayList<>();
  private final Map<Integer, Function<?, ?>> handlers = new HashMap<>();
  private final Scheduler serverThread;
  private long clockOffsetMicros;
  private boolean alive = true;
  private boolean paused;
  private long pauseMicros;

  SimulatedProcess(Simulator simulator) {
    this.simulator = simulator;
    this.maxTaskDelayMicros = simulator.drawLateness() ? LATE_TASK_DELAY_MICROS : 100;
    this.clockOffsetMicros = 1000L * simulator.drawInt(-1_000_000, 1_000_000);
    this.serverThread = createThread();
  }

  Scheduler createThread() {
    threads.add(new SimulatedThread());
    return threads.getLast();
  }

  Scheduler getServerThread() {
    return serverThread;
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(method.id(), handler);
  }

  @SuppressWarnings("unchecked") // A method ID determines the types of its handler.
  <Q, R> CompletableFuture<R> handleRequest(RpcMethod<Q, R> method, Q request) {
    try {
      return ((Function<Q, CompletableFuture<R>>) handlers.get(method.id())).apply(request);
    } catch (RuntimeException exception) {
      return failedFuture(exception);
    }
  }

  boolean isAlive() {
    return alive;
  }

  boolean runsTasksLate() {
    return maxTaskDelayMicros == LATE_TASK_DELAY_MICROS;
  }

  boolean isRunning() {
    return alive && !paused;
  }

  void crash() {
    alive = false;
  }

  void pause() {
    pauseMicros = paused ? pauseMicros : getLocalMicros();
    paused = true;
  }

  /** Resumes the threads in a random order. The clock has lost {@code frozenMillis}. */
  void resume(long frozenMillis) {
    paused = false;
    simulator.countPathIf(frozenMillis > 0, RarePath.CLOCK_FAULT);
    clockOffsetMicros -= 1000 * frozenMillis;
    threads.forEach(thread -> thread.scheduleTasks(simulator.drawInt(0, 20_000)));
    suspendedTimers.forEach(SimulatedTimer::scheduleTask);
    suspendedTimers.clear();
  }

  /** Moves the clock forward, which fires the timers and timeouts in between. */
  void advanceClock(long millis) {
    simulator.countPath(RarePath.CLOCK_FAULT);
    clockOffsetMicros += 1000 * millis;
    for (Runnable task : simulator.getScheduledTasks()) {
      if (task instanceof SimulatedTimer timer && threads.contains(timer.thread)) {
        timer.scheduleTask();
      }
    }
  }

  private long getLocalMicros() {
    return simulator.getMicros() + clockOffsetMicros;
  }

  /** Runs its tasks in order, after a random delay that interleaves it with the other threads. */
  private final class SimulatedThread implements Scheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (!scheduled) {
        scheduleTasks(simulator.drawInt(0, maxTaskDelayMicros));
      }
    }

    @Override
    public long getMillis() {
      return Math.floorDiv(getLocalMicros(), 1000);
    }

    @Override
    public long getNanos() {
      // A connection is dated during a pause, whose time the clock may lose afterwards.
      return 1000 * (paused ? pauseMicros : getLocalMicros());
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      return scheduleMicros(1000 * delayMillis, task);
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
      return scheduleMicros(Math.ceilDiv(delayNanos, 1000), task);
    }

    private Timer scheduleMicros(long delayMicros, Runnable task) {
      SimulatedTimer timer = new SimulatedTimer(this, getLocalMicros() + delayMicros, task);
      timer.scheduleTask();
      return timer;
    }

    void scheduleTasks(long delayMicros) {
      scheduled = true;
      simulator.scheduleMicros(delayMicros, this::runTasks);
    }

    private void runTasks() {
      scheduled = false;
      for (int count = tasks.size(); count > 0 && isRunning(); count--) {
        tasks.remove().run();
      }
    }
  }

  private final class SimulatedTimer implements Scheduler.Timer, Runnable {
    private final SimulatedThread thread;
    private final long dueMicros;
    private Runnable task;

    SimulatedTimer(SimulatedThread thread, long dueMicros, Runnable task) {
      this.thread = thread;
      this.dueMicros = dueMicros;
      this.task = task;
    }

    void scheduleTask() {
      simulator.scheduleMicros(Math.max(0, dueMicros - getLocalMicros()), this);
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task == null || !alive) {
        return;
      }
      if (paused) {
        suspendedTimers.add(this);
      } else if (getLocalMicros() < dueMicros) {
        scheduleTask();
      } else {
        thread.execute(this::runTask);
      }
    }

    private void runTask() {
      Runnable dueTask = task;
      task = null;
      if (dueTask != null) {
        dueTask.run();
      }
    }
  }
}
