package dev.tessera.protocol.task;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/** The procedures of a storage node's background tasks. They need wire version 4. */
public final class TaskRpc {
  public static final RpcMethod<Empty, TaskList> LIST_TASKS =
      RpcMethod.of(235, "listTasks", Empty.class, TaskList.class);

  /** Changes rate limits until the node restarts, and returns the tasks that it has changed. */
  public static final RpcMethod<SetRate, TaskList> SET_TASK_RATE =
      RpcMethod.of(236, "setTaskRate", SetRate.class, TaskList.class);

  /** A lower rate would stop the repair in effect. */
  public static final long MIN_BYTES_PER_SECOND = 64 << 10;

  private TaskRpc() {}

  public record TaskList(List<TaskStatus> tasks) {}

  /**
   * Selects the task {@code name}, and those whose names add a hyphen and a suffix to it. A {@code
   * disk} that is not empty selects the tasks of that data directory.
   */
  public record SetRate(String name, long bytesPerSecond, String disk) {
    public SetRate(String name, long bytesPerSecond) {
      this(name, bytesPerSecond, "");
    }
  }
}
