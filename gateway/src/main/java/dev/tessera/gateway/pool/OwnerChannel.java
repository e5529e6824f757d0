package dev.tessera.gateway.pool;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerLatencies;
import dev.tessera.gateway.pool.PoolMetrics.BypassReason;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.pool.PoolRpc.Completion;
import dev.tessera.protocol.pool.PoolRpc.Declined;
import dev.tessera.protocol.pool.PoolRpc.ResultBatch;
import dev.tessera.protocol.pool.PoolRpc.Task;
import dev.tessera.protocol.pool.PoolRpc.TaskBatch;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * One shared loop's exchanges with one owner. Each flush sends the new tasks, and the response has
 * the results that the owner has completed since the last one. So no hit waits for a miss, and the
 * latency of an exchange measures the owner alone: a slow storage node does not make it slow.
 */
final class OwnerChannel {
  /** A task without a result for this long runs directly. Its result may have been lost. */
  static final long TASK_TIMEOUT_MILLIS = 1_000;

  /**
   * An owner that has failed an exchange, as it does while it starts, gets no task for this long.
   */
  private static final long FAILURE_BACKOFF_MILLIS = 1_000;

  private static final long HEALTH_CHECK_PERIOD_MILLIS = 20;

  /** The weight is in bytes. */
  private static final BatchQueue.Kind KIND =
      new BatchQueue.Kind("poolTasks", /* hasWrites= */ false, 512 << 10, 4);

  /** What the channels of one shared loop have in common. */
  record Context(
      BatchLoop loop,
      RpcClient rpc,
      HedgePolicy policy,
      PeerLatencies latencies,
      PoolMetrics metrics) {}

  private final Context context;
  private final Scheduler scheduler;
  private final NodeRef owner;
  private final long sessionId;

  /** An empty item is a poll. */
  private final BatchQueue<Optional<ForwardedTask>> queue;

  private final SequencedMap<Long, ForwardedTask> sentTasks = new LinkedHashMap<>();
  private long nextTaskId;
  private boolean isPollQueued;
  private long backoffEndMillis = Long.MIN_VALUE;
  private volatile boolean isUsable = true;

  /** Callable from any thread. */
  OwnerChannel(Context context, NodeRef owner, long sessionId) {
    this.context = context;
    this.scheduler = context.loop().getScheduler();
    this.owner = owner;
    this.sessionId = sessionId;
    this.queue =
        new BatchQueue<>(
            context.loop(),
            KIND,
            item -> item.isEmpty() ? 0 : (int) item.get().task.estimateBytes(),
            this::sendExchange);
  }

  NodeRef getOwner() {
    return owner;
  }

  /** Returns false while the owner is suspected, overdue or slow. Callable from any thread. */
  boolean isUsable() {
    return isUsable;
  }

  /** Callable from any thread. The task leaves with the next flush. */
  void submitTask(ForwardedTask task) {
    context.loop().submitTask(() -> addTask(task));
  }

  /** Like {@link #submitTask} on the shared loop. During a flush, the task leaves with it. */
  void addTask(ForwardedTask task) {
    if (isUsable) {
      queue.add(Optional.of(task));
    } else {
      bypassOwner(task, BypassReason.UNAVAILABLE);
    }
  }

  private CompletableFuture<?> sendExchange(List<Optional<ForwardedTask>> items) {
    long startMillis = scheduler.getMillis();
    long firstTaskId = nextTaskId;
    List<Task> tasks = new ArrayList<>(items.size());
    for (Optional<ForwardedTask> item : items) {
      if (item.isEmpty()) {
        isPollQueued = false;
      } else {
        ForwardedTask task = item.get();
        task.sentMillis = startMillis;
        sentTasks.put(nextTaskId++, task);
        tasks.add(task.task);
      }
    }
    CompletableFuture<ResultBatch> call =
        context
            .rpc()
            .call(
                owner.address(),
                PoolRpc.EXCHANGE,
                new TaskBatch(sessionId, firstTaskId, tasks),
                TASK_TIMEOUT_MILLIS);
    context.policy().watchCall(owner, call, this::bypassAllTasks);
    Futures.onComplete(
        call,
        results -> {
          context.latencies().recordLatency(owner, scheduler.getMillis() - startMillis);
          handleResults(results);
        },
        _ -> {
          backoffEndMillis = scheduler.getMillis() + FAILURE_BACKOFF_MILLIS;
          bypassAllTasks();
        });
    return call;
  }

  private void handleResults(ResultBatch results) {
    for (Completion completion : results.completions()) {
      ForwardedTask task = sentTasks.remove(completion.taskId());
      if (task == null) {
        continue;
      }
      if (completion.result() instanceof Declined) {
        bypassOwner(task, BypassReason.DECLINED);
      } else {
        context.metrics().countCompletion(task.task);
        deliverResult(task, completion.result());
      }
    }
    long minSentMillis = scheduler.getMillis() - TASK_TIMEOUT_MILLIS;
    while (!sentTasks.isEmpty() && sentTasks.firstEntry().getValue().sentMillis < minSentMillis) {
      bypassOwner(sentTasks.pollFirstEntry().getValue(), BypassReason.TIMEOUT);
    }
    // So an exchange is queued or in flight as long as a task waits, and no task needs a timer.
    if (!sentTasks.isEmpty() && !isPollQueued) {
      isPollQueued = true;
      queue.add(Optional.empty());
    }
    avoidOwnerIfUnhealthy();
  }

  /** Returns true, because the latency of an exchange that ends like this is not the usual one. */
  private boolean bypassAllTasks() {
    avoidOwnerIfUnhealthy();
    List<ForwardedTask> tasks = new ArrayList<>(sentTasks.values());
    sentTasks.clear();
    queue.drain().forEach(item -> item.ifPresent(tasks::add));
    isPollQueued = false;
    tasks.forEach(task -> bypassOwner(task, BypassReason.OVERDUE));
    return true;
  }

  private void bypassOwner(ForwardedTask task, BypassReason reason) {
    context.metrics().countBypass(reason);
    deliverResult(task, new Declined());
  }

  private void deliverResult(ForwardedTask task, TaskResult result) {
    context.loop().deliverResult(task.executor, () -> task.onResult(result));
  }

  private void avoidOwnerIfUnhealthy() {
    if (isUsable && !isHealthy()) {
      isUsable = false;
      awaitRecovery();
    }
  }

  private void awaitRecovery() {
    scheduler.schedule(
        HEALTH_CHECK_PERIOD_MILLIS,
        () -> {
          if (isHealthy()) {
            isUsable = true;
          } else {
            awaitRecovery();
          }
        });
  }

  /** One stall causes no backoff, because every bypass costs the storage nodes more packets. */
  private boolean isHealthy() {
    return context.policy().getState(owner).acceptsHedges()
        && !context.latencies().isSlow(owner)
        && scheduler.getMillis() >= backoffEndMillis;
  }
}
