package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The pool for a group's callbacks. After each append on the leader, JRaft submits one task for
 * each idle replicator. Such a task only encodes the new entries and queues them on the event loop,
 * which costs less than waking a thread, so it runs on the appending thread.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  private static final String APPENDING_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor-";

  /** A snapshot download occupies a thread until it ends, and so does each shutdown. */
  private static final int MAX_THREADS = 8;

  /** Above the number of pending proposals, each of which can fail with one task. */
  private static final int MAX_QUEUED_TASKS = 8 * ReplicaOptions.MAX_PENDING_PROPOSALS;

  /** JRaft's registry is global and has no removal. An idle pool has no threads. */
  private static final Set<String> REGISTERED_GROUPS = ConcurrentHashMap.newKeySet();

  private GroupExecutor(String groupName) {
    super(
        MAX_THREADS,
        MAX_THREADS,
        Threads.IDLE_SECONDS,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
        Threads.createFactory("raft-callback-" + groupName));
    allowCoreThreadTimeOut(true);
  }

  static void registerGroup(String groupName) {
    if (REGISTERED_GROUPS.add(groupName)) {
      ThreadPoolsFactory.registerThreadPool(groupName, new GroupExecutor(groupName));
    }
  }

  @Override
  public Future<?> submit(Runnable task) {
    if (task.getClass().getNestHost() == LogManagerImpl.class
        && Thread.currentThread().getName().startsWith(APPENDING_THREAD_PREFIX)) {
      return CompletableFuture.runAsync(task, Runnable::run);
    }
    return super.submit(task);
  }
}
