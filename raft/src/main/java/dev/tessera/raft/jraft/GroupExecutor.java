package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import dev.tessera.raft.jraft.support.Threads;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each group its own pool for JRaft's callbacks, so that a blocked one delays no other. */
final class GroupExecutor {

  /** A snapshot download occupies a thread until it ends, and so does each shutdown. */
  private static final int MAX_THREADS = 8;

  /** Above the number of pending proposals, each of which can fail with one task. */
  private static final int MAX_QUEUED_TASKS = 8 * ReplicaOptions.MAX_PENDING_PROPOSALS;

  /** JRaft's registry is global and has no removal. An idle pool has no threads. */
  private static final Set<String> REGISTERED_GROUPS = ConcurrentHashMap.newKeySet();

  private GroupExecutor() {}

  static void registerGroup(String groupName) {
    if (REGISTERED_GROUPS.add(groupName)) {
      ThreadPoolsFactory.registerThreadPool(
          groupName,
          Threads.createPool("raft-callback-" + groupName, MAX_THREADS, MAX_QUEUED_TASKS));
    }
  }
}
