package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a follower's apply queue from filling up. JRaft queues a task for each advance of the
 * commit index, and waits for a free slot, with the node's lock, whenever the leader changes. A
 * follower whose apply thread is busy for a few seconds could then neither vote nor follow a new
 * leader.
 *
 * <p>It also makes a busy follower apply several entries for each wake-up, with warm processor
 * caches.
 */
final class CommitNoticeLimiter {
  /** The queue holds the notices of the running batch of entries, and those that arrived since. */
  private static final int MAX_NOTICES_PER_BATCH = ReplicaOptions.QUEUE_SLOTS / 4;

  /** Between notices that come with entries. A heartbeat's notice is never postponed for this. */
  private static final long MIN_NOTICE_INTERVAL_NANOS = 15_000_000;

  private final ReplicaNode node;
  private volatile long nextNoticeNanos = System.nanoTime();
  private final AtomicLong batchStartIndex = new AtomicLong();
  private final AtomicInteger noticeCount = new AtomicInteger();

  CommitNoticeLimiter(ReplicaNode node) {
    this.node = node;
  }

  /**
   * Returns {@code append}, without its commit index if too many are queued or the last is recent.
   * A later request repeats it.
   */
  AppendEntriesRequest limitCommitIndex(AppendEntriesRequest append) {
    long appliedIndex = node.getLastAppliedLogIndex();
    if (batchStartIndex.getAndSet(appliedIndex) != appliedIndex || !node.isApplying()) {
      noticeCount.set(0);
    }
    long nowNanos = System.nanoTime();
    if ((append.getEntriesCount() > 0 && nowNanos - nextNoticeNanos < 0)
        || noticeCount.incrementAndGet() > MAX_NOTICES_PER_BATCH) {
      return append.toBuilder().setCommittedIndex(appliedIndex).build();
    }
    nextNoticeNanos = nowNanos + MIN_NOTICE_INTERVAL_NANOS;
    return append;
  }
}
