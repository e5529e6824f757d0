package dev.tessera.protocol.cluster;

import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator leader's view of the cluster. Reports are up to one heartbeat period old.
 *
 * @param propagatedVersion the newest state version that a majority of every group has saved
 * @param coordinators the voters of the coordinator group
 * @param groups the report of each group's leader; a group without a live leader is absent
 * @param degradedGroupCount groups without a leader, three live and confirming voters, or a fence
 *     set that is all live
 * @param replacementSuspended whether so many storage nodes are down that none is replaced
 * @param stalledGroupIds groups that have a leader, but a sealed epoch or no confirming majority
 * @param waitReason why the leader publishes no change, and the next step; null if it does
 */
public record ClusterStatus(
    long clusterId,
    long propagatedVersion,
    ClusterMap map,
    NodeRef leader,
    List<NodeRef> coordinators,
    List<NodeStatus> nodes,
    List<GroupStatus> groups,
    int degradedGroupCount,
    VolumeSummary volumes,
    boolean replacementSuspended,
    List<Integer> stalledGroupIds,
    List<ClockSkew> clockSkews,
    @Nullable String waitReason,
    List<ImpairedNode> impairedNodes) {
  /** A live node that has a slow disk, or does not respond to some other live nodes. */
  public record ImpairedNode(String nodeName, int suspectingNodeCount, boolean slowDisk) {}

  /** A node whose wall clock is {@code offsetMillis} ahead of the coordinator leader's. */
  public record ClockSkew(String nodeName, long offsetMillis) {}

  /**
   * One node. The byte counts come from its last blob report.
   *
   * @param groupCount the Raft groups of which it is or will be a member; for a witness, its shards
   */
  public record NodeStatus(
      NodeInfo info,
      NodeHealth health,
      int groupCount,
      int volumeCount,
      long capacityBytes,
      long freeBytes,
      long liveBytes,
      long repairedBytes,
      int corruptBlobCount) {
    /** Returns whether decommissioning has finished, so that the process can be stopped. */
    public boolean isDrained() {
      return info.draining() && groupCount == 0 && volumeCount == 0;
    }
  }

  /**
   * Redundancy and repair progress over all volumes.
   *
   * @param degradedCount volumes with fewer than three live replicas known to be complete
   * @param movingCount volumes that are being copied to a new replica
   * @param blockedCount volumes that keep two unreachable replicas until those return or are
   *     decommissioned, because only they may hold blobs that were written with two copies
   * @param bytesToCopy what the new replicas of the moving volumes still lack
   * @param lostBlobCount blobs of which no live replica has an intact copy
   */
  public record VolumeSummary(
      int degradedCount, int movingCount, int blockedCount, long bytesToCopy, long lostBlobCount) {}
}
