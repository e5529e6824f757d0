package dev.tessera.raft.jraft;

import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader whose log lags behind those of a majority. The comparison is relative, so load
 * that slows every disk alike moves no leader.
 */
final class SlowDiskDetector {
  private final Followers followers;
  private long awaitedIndex;
  private long awaitedSinceNanos;

  SlowDiskDetector(Followers followers) {
    this.followers = followers;
  }

  /**
   * Returns the voter that should lead instead, or null. Call it periodically on the leader.
   *
   * @param durableIndex the last index that the leader's own disk has synced
   */
  @Nullable NodeRef findReplacement(
      List<NodeRef> voters, NodeRef self, long durableIndex, long nowNanos) {
    // The election must succeed without this node, whose vote would wait for its disk.
    List<Map.Entry<NodeRef, Long>> matches = new ArrayList<>();
    for (NodeRef voter : voters) {
      Followers.Follower follower = followers.findFollower(voter);
      if (!voter.equals(self) && follower != null && !follower.disk().slow()) {
        matches.add(Map.entry(voter, follower.matchIndex()));
      }
    }
    matches.sort(Map.Entry.<NodeRef, Long>comparingByValue().reversed());
    int majority = voters.size() / 2 + 1;
    long majorityIndex = matches.size() < majority ? 0 : matches.get(majority - 1).getValue();
    if (durableIndex >= awaitedIndex || majorityIndex < awaitedIndex) {
      awaitedIndex = majorityIndex;
      awaitedSinceNanos = nowNanos;
      return null;
    }
    return nowNanos - awaitedSinceNanos >= DiskHealth.SLOW_WRITE_NANOS
        ? matches.getFirst().getKey()
        : null;
  }
}
