package dev.tessera.protocol.cluster;

import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator leader's view of the cluster. Reports are up to one heartbeat period old.
 *
 * @param propagatedVersion the newest state version that a majority of every group has saved
 * @param coordinators the voters of the coordinator group, without those whose replica is silent
 * @param groups the report of each group's leader, or a follower's during a handover; a group that
 *     has had no live leader for a few seconds is absent
 * @param degradedGroupCount groups without a leader, three live and confirming voters that reach
 *     each other, or a fence set that is all live
 * @param replacementSuspended whether so many storage nodes are down that none is replaced
 * @param stalledGroupIds groups that have a leader, but a sealed epoch or no confirming majority
 * @param waitReason why the leader publishes no change, and the next step; null if it does
 * @param erasure null before wire version 4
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
    List<ImpairedNode> impairedNodes,
    @Nullable ErasureStatus erasure) {

  /** Returns this status with what only the leader knows. */
  public ClusterStatus withLeaderState(List<NodeRef> voters, @Nullable ErasureStatus newErasure) {
    return new ClusterStatus(
        clusterId,
        propagatedVersion,
        map,
        leader,
        voters,
        nodes,
        groups,
        degradedGroupCount,
        volumes,
        replacementSuspended,
        stalledGroupIds,
        clockSkews,
        waitReason,
        impairedNodes,
        newErasure);
  }

  /** Returns the number of live gateways that can serve every request. */
  public long countServingGateways() {
    Set<Integer> failingIds =
        impairedNodes.stream()
            .filter(node -> !node.impairments().isEmpty())
            .map(ImpairedNode::nodeId)
            .collect(Collectors.toSet());
    return nodes.stream()
        .filter(
            node -> node.info().role() == NodeInfo.Role.GATEWAY && node.health() == NodeHealth.LIVE)
        .filter(node -> !failingIds.contains(node.info().ref().id()))
        .count();
  }

  /**
   * A live node that has an impairment, or that some other live nodes cannot reach.
   *
   * @param suspectingNodeNames a few of the {@code suspectingNodeCount} nodes that cannot reach it
   */
  public record ImpairedNode(
      int nodeId,
      String nodeName,
      int suspectingNodeCount,
      List<String> suspectingNodeNames,
      List<Impairment> impairments) {}

  /** A persistent fault of a live node. */
  public enum Impairment {
    SLOW_DISK,
    FULL_DISK,
    /** A gateway lacks current access keys or a route, or a disk awaits its verification. */
    NOT_READY,
    /** A gateway reaches too few storage nodes for some requests. */
    STORAGE_UNREACHABLE,
    /**
     * The replicas of one of the node's groups have different rows, and no majority of them is
     * equal. Wire format version 3.
     */
    DIVERGED_REPLICA
  }

  /** A node whose wall clock is {@code offsetMillis} ahead of the coordinator leader's. */
  public record ClockSkew(String nodeName, long offsetMillis) {}

  /**
   * One node. The byte counts come from its last blob report.
   *
   * @param groupCount the Raft groups of which it is or will be a member; for a witness, its
   *     shards. For a leaving node, it includes each group that has reported no leader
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
      int corruptBlobCount,
      List<DiskReport> disks) {
    public NodeStatus(
        NodeInfo info,
        NodeHealth health,
        int groupCount,
        int volumeCount,
        long capacityBytes,
        long freeBytes,
        long liveBytes,
        long repairedBytes,
        int corruptBlobCount) {
      this(
          info,
          health,
          groupCount,
          volumeCount,
          capacityBytes,
          freeBytes,
          liveBytes,
          repairedBytes,
          corruptBlobCount,
          List.of());
    }

    /** Returns whether decommissioning has finished, so that the process can be stopped. */
    public boolean isDrained() {
      return info.draining() && health != NodeHealth.UNKNOWN && groupCount == 0 && volumeCount == 0;
    }
  }

  /**
   * Redundancy and repair progress over all volumes.
   *
   * @param degradedCount volumes with fewer than three live replicas known to be complete, or with
   *     a partition between their replicas
   * @param movingCount volumes that are being copied to a new replica
   * @param blockedCount volumes that keep two unreachable replicas until those return or are
   *     decommissioned, because only they may hold blobs that were written with two copies
   * @param bytesToCopy what the new replicas of the moving volumes still lack
   * @param lostBlobCount blobs of which no live replica has an intact copy
   */
  public record VolumeSummary(
      int degradedCount, int movingCount, int blockedCount, long bytesToCopy, long lostBlobCount) {}
}
