package dev.tessera.gateway.pool;

import dev.tessera.protocol.pool.PoolRpc.Task;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import java.util.concurrent.Executor;

/** A task for an owner, which gets exactly one result on its {@code executor}. */
abstract class ForwardedTask {
  final Task task;
  final Executor executor;

  /** Set and read by the {@link OwnerChannel}. */
  long sentMillis;

  ForwardedTask(Task task, Executor executor) {
    this.task = task;
    this.executor = executor;
  }

  /** Receives the owner's result, or {@code Declined} if the caller must run the task itself. */
  abstract void onResult(TaskResult result);
}
