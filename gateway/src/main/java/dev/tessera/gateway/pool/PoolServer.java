package dev.tessera.gateway.pool;

import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.pool.PoolRpc.Completion;
import dev.tessera.protocol.pool.PoolRpc.Declined;
import dev.tessera.protocol.pool.PoolRpc.ResultBatch;
import dev.tessera.protocol.pool.PoolRpc.Task;
import dev.tessera.protocol.pool.PoolRpc.TaskBatch;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** The owner's side of {@link PoolRpc#EXCHANGE} for the connections of one event loop. */
public final class PoolServer {
  /** Of running tasks and of results that wait for an exchange. */
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  /** A longer result would delay the others, so the caller reads it directly. */
  private static final long MAX_RESULT_BYTES = 256 << 10;

  private static final long MAX_RESPONSE_BYTES = 1 << 20;

  /** Runs tasks on the server's scheduler. */
  public interface TaskRunner {
    /** Calls {@link Caller#completeTask} exactly once, possibly before it returns. */
    void startTask(Task task, Caller caller);
  }

  /** The receiver of one task's result. */
  public interface Caller {
    /** Returns false once the result is no longer needed. Callable from any thread. */
    boolean isWaiting();

    void completeTask(TaskResult result);
  }

  private static final class Session {
    private final Queue<Completion> completions = new ArrayDeque<>();
    private long lastExchangeMillis;
    private volatile boolean isExpired;
  }

  private final Scheduler scheduler;
  private final TaskRunner runner;
  private final Map<Long, Session> sessions = new HashMap<>();
  private long retainedBytes;

  public PoolServer(Scheduler scheduler, TaskRunner runner) {
    this.scheduler = scheduler;
    this.runner = runner;
  }

  /** Starts the tasks of {@code batch}, and returns the completed ones of its session. */
  public ResultBatch exchangeTasks(TaskBatch batch) {
    if (!batch.tasks().isEmpty() && retainedBytes > MAX_RETAINED_BYTES) {
      throw new RpcException(
          RpcException.Code.OVERLOADED, "The pool's tasks have retainedBytes=" + retainedBytes);
    }
    if (sessions.isEmpty()) {
      scheduler.schedule(OwnerChannel.TASK_TIMEOUT_MILLIS, this::expireSessions);
    }
    Session session = sessions.computeIfAbsent(batch.sessionId(), _ -> new Session());
    session.lastExchangeMillis = scheduler.getMillis();
    long taskId = batch.firstTaskId();
    for (Task task : batch.tasks()) {
      runner.startTask(task, new RunningTask(session, taskId++, task.estimateBytes()));
    }
    return new ResultBatch(takeCompletions(session, MAX_RESPONSE_BYTES));
  }

  private List<Completion> takeCompletions(Session session, long maxBytes) {
    List<Completion> taken = new ArrayList<>(session.completions.size());
    long takenBytes = 0;
    while (takenBytes < maxBytes && !session.completions.isEmpty()) {
      Completion completion = session.completions.remove();
      taken.add(completion);
      takenBytes += completion.result().estimateBytes();
    }
    releaseBytes(takenBytes);
    return taken;
  }

  private void expireSessions() {
    long minMillis = scheduler.getMillis() - OwnerChannel.TASK_TIMEOUT_MILLIS;
    for (Session session : sessions.values()) {
      if (session.lastExchangeMillis < minMillis) {
        session.isExpired = true;
        takeCompletions(session, Long.MAX_VALUE);
      }
    }
    sessions.values().removeIf(session -> session.isExpired);
    if (!sessions.isEmpty()) {
      scheduler.schedule(OwnerChannel.TASK_TIMEOUT_MILLIS, this::expireSessions);
    }
  }

  private void releaseBytes(long byteCount) {
    retainedBytes -= byteCount;
    if (retainedBytes < 0) {
      throw new IllegalStateException("retainedBytes=" + retainedBytes + " is negative");
    }
  }

  private final class RunningTask implements Caller {
    private final Session session;
    private final long taskId;
    private final long taskBytes;
    private final long deadlineMillis;
    private boolean isCompleted;

    RunningTask(Session session, long taskId, long taskBytes) {
      this.session = session;
      this.taskId = taskId;
      this.taskBytes = taskBytes;
      this.deadlineMillis = session.lastExchangeMillis + OwnerChannel.TASK_TIMEOUT_MILLIS;
      retainedBytes += taskBytes;
    }

    @Override
    public boolean isWaiting() {
      return !session.isExpired && scheduler.getMillis() < deadlineMillis;
    }

    @Override
    public void completeTask(TaskResult result) {
      if (isCompleted) {
        throw new IllegalStateException("taskId=" + taskId + " has completed twice");
      }
      isCompleted = true;
      releaseBytes(taskBytes);
      if (!session.isExpired) {
        boolean fits =
            result.estimateBytes() <= MAX_RESULT_BYTES && retainedBytes <= MAX_RETAINED_BYTES;
        TaskResult sent = fits ? result : new Declined();
        retainedBytes += sent.estimateBytes();
        session.completions.add(new Completion(taskId, sent));
      }
    }
  }
}
