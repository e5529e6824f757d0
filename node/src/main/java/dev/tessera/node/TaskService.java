package dev.tessera.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.metadata.MetadataService;
import dev.tessera.protocol.task.TaskRpc;
import dev.tessera.protocol.task.TaskRpc.TaskList;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.protocol.task.TaskStatus.Backlog;
import dev.tessera.raft.jraft.JraftHost;
import dev.tessera.rpc.RpcServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code tessera task} for the services that a storage node has started so far. */
final class TaskService {
  private final JraftHost raftHost;
  private volatile @Nullable MetadataService metadata;
  private volatile Supplier<List<BackgroundScheduler>> schedulers = List::of;

  TaskService(JraftHost raftHost) {
    this.raftHost = raftHost;
  }

  void start(RpcServer server) {
    server.register(TaskRpc.LIST_TASKS, Node.startBlockingThread("tasks"), _ -> listTasks());
    server.register(TaskRpc.SET_TASK_RATE, request -> completedFuture(setRate(request)));
  }

  void setMetadata(MetadataService service) {
    metadata = service;
  }

  void setSchedulers(Supplier<List<BackgroundScheduler>> blobSchedulers) {
    schedulers = blobSchedulers;
  }

  private CompletableFuture<TaskList> listTasks() {
    List<TaskStatus> tasks = new ArrayList<>();
    schedulers.get().forEach(scheduler -> tasks.addAll(scheduler.describeTasks()));
    raftHost
        .estimateUncomparedBytes()
        .forEach((groupName, byteCount) ->
            tasks.add(
                new TaskStatus(
                    "compare-" + groupName,
                    0,
                    0,
                    0,
                    "",
                    new Backlog(byteCount, Backlog.BYTES),
                    0)));
    tasks.addAll(ErasureReporter.describeTasks(raftHost));
    MetadataService currentMetadata = metadata;
    return (currentMetadata == null
            ? completedFuture(List.<TaskStatus>of())
            : currentMetadata.describeTasks())
        .thenApply(leaderTasks -> {
          tasks.addAll(leaderTasks);
          return new TaskList(tasks);
        });
  }

  private TaskList setRate(TaskRpc.SetRate request) {
    return new TaskList(
        schedulers.get().stream()
            .flatMap(scheduler -> scheduler.setRate(request).stream())
            .toList());
  }
}
