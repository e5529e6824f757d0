package dev.tessera.raft.jraft;

import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader that takes long to apply entries that a follower has applied. Slow reads and
 * stalled flushes of the store have this effect even while the log's fsync is fast, and no write is
 * acknowledged before the leader has applied it.
 */
final class SlowApplyDetector {
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After this lag, a follower whose own disk was recently slow is a replacement too. */
  private static final long MAX_LAG_BEHIND_SLOW_FOLLOWER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Followers followers;
  private long awaitedIndex;
  private long awaitedSinceNanos;

  SlowApplyDetector(Followers followers) {
    this.followers = followers;
  }

  /** Returns the voter that should lead instead, or null. Call it periodically on the leader. */
  @Nullable NodeRef findReplacement(
      List<NodeRef> voters, long appliedIndex, long committedIndex, long nowNanos) {
    if (appliedIndex >= awaitedIndex) {
      awaitedIndex = committedIndex;
      awaitedSinceNanos = nowNanos;
      return null;
    }
    long lagNanos = nowNanos - awaitedSinceNanos;
    return followers.findMostApplied(
        voters,
        follower ->
            follower.appliedIndex() >= awaitedIndex
                && lagNanos
                    >= (follower.disk().slow()
                        ? MAX_LAG_BEHIND_SLOW_FOLLOWER_NANOS
                        : MAX_LAG_NANOS));
  }
}
