package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's knowledge of the other replicas, gathered from their responses. Thread-safe. */
final class Followers {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_CANDIDATE_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The full disk of a replica that is silent for longer blocks no write, as it may be dead. */
  private static final long DISK_REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The last response of one replica.
   *
   * @param matchIndex the end of the log prefix that it has confirmed
   */
  record Follower(
      long matchIndex,
      long appliedIndex,
      boolean abstaining,
      DiskHealth.Condition disk,
      long responseNanos) {
    boolean hasRespondedWithin(long nanos) {
      return System.nanoTime() - responseNanos < nanos;
    }

    boolean canLead() {
      return !abstaining && hasRespondedWithin(MAX_CANDIDATE_SILENCE_NANOS);
    }
  }

  private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();

  void recordResponse(
      Envelope envelope, AppendEntriesRequest request, AppendEntriesResponse response) {
    int nodeId = envelope.sender().id();
    Follower previous = followers.get(nodeId);
    long matchIndex = previous == null ? 0 : previous.matchIndex();
    if (response.getSuccess()) {
      matchIndex = Math.max(matchIndex, request.getPrevLogIndex() + request.getEntriesCount());
    } else if (response.hasLastLogIndex()) {
      matchIndex = Math.min(matchIndex, response.getLastLogIndex());
    }
    followers.put(
        nodeId,
        new Follower(
            matchIndex,
            envelope.appliedIndex(),
            envelope.abstaining(),
            envelope.diskCondition(),
            System.nanoTime()));
  }

  @Nullable Follower findFollower(NodeRef node) {
    return followers.get(node.id());
  }

  /**
   * Returns the candidate with the highest applied index that can lead and meets {@code condition}.
   */
  @Nullable NodeRef findMostApplied(List<NodeRef> candidates, Predicate<Follower> condition) {
    NodeRef selected = null;
    long highestIndex = -1;
    for (NodeRef candidate : candidates) {
      Follower follower = findFollower(candidate);
      if (follower != null
          && follower.canLead()
          && condition.test(follower)
          && follower.appliedIndex() > highestIndex) {
        selected = candidate;
        highestIndex = follower.appliedIndex();
      }
    }
    return selected;
  }

  /** Returns whether a replica that has responded recently has a full disk with free blocks. */
  boolean isAnyDiskFull() {
    return followers.values().stream()
        .anyMatch(follower ->
            follower.disk().blocksNewData()
                && follower.hasRespondedWithin(DISK_REPORT_EXPIRY_NANOS));
  }

  /** See {@link dev.tessera.raft.ReplicatedLog#isDiskExhausted}. */
  boolean isDiskExhausted(List<NodeRef> voters, NodeRef self, DiskHealth.Condition ownDisk) {
    int exhaustedCount = 0;
    int writableCount = 0;
    for (NodeRef voter : voters) {
      DiskHealth.Condition disk = voter.equals(self) ? ownDisk : findRecentCondition(voter);
      if (disk != null) {
        exhaustedCount += disk.exhausted() ? 1 : 0;
        writableCount += disk.exhausted() ? 0 : 1;
      }
    }
    return exhaustedCount > 0 && writableCount <= voters.size() / 2;
  }

  private DiskHealth.@Nullable Condition findRecentCondition(NodeRef node) {
    Follower follower = findFollower(node);
    return follower != null && follower.hasRespondedWithin(DISK_REPORT_EXPIRY_NANOS)
        ? follower.disk()
        : null;
  }

  void removeFollower(NodeRef node) {
    followers.remove(node.id());
  }

  /**
   * Returns whether a replica that has responded recently lacks an entry at or below {@code index}.
   */
  boolean isAnyBehind(long index) {
    followers.values().removeIf(follower -> !follower.hasRespondedWithin(EXPIRY_NANOS));
    return followers.values().stream().anyMatch(follower -> follower.matchIndex() < index);
  }
}
