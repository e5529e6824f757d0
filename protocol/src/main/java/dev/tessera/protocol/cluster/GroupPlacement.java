package dev.tessera.protocol.cluster;

import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the coordinator wants a metadata group. The group's leader converges to it.
 *
 * @param initialVoters the replicas that create the group; only they start with a Raft
 *     configuration
 * @param initialRanges the ranges of the first epoch
 * @param replicas the target replicas; the first is the preferred leader
 * @param preferredWitness the node ID of the witness to use while it is healthy, or 0
 * @param restart the last restart from a minority of the replicas, if any
 * @param acceptanceNumber rises when the group has opened an epoch after an operator accepted the
 *     disk of a voter; 0 before wire version 3
 * @param yieldedRanges the {@link GroupRestart#yieldedRanges} of a group without a restart, which
 *     an accepted disk can need; its first restart takes them over
 */
public record GroupPlacement(
    int id,
    List<NodeRef> initialVoters,
    List<KeyRange> initialRanges,
    List<NodeRef> replicas,
    int preferredWitness,
    @Nullable GroupRestart restart,
    long acceptanceNumber,
    List<KeyRange> yieldedRanges) {
  public GroupPlacement(
      int id,
      List<NodeRef> initialVoters,
      List<KeyRange> initialRanges,
      List<NodeRef> replicas,
      int preferredWitness,
      @Nullable GroupRestart restart) {
    this(id, initialVoters, initialRanges, replicas, preferredWitness, restart, 0, List.of());
  }

  public GroupPlacement(
      int id,
      List<NodeRef> initialVoters,
      List<KeyRange> initialRanges,
      List<NodeRef> replicas,
      int preferredWitness) {
    this(id, initialVoters, initialRanges, replicas, preferredWitness, null);
  }

  public GroupPlacement withReplicas(List<NodeRef> target) {
    return new GroupPlacement(
        id,
        initialVoters,
        initialRanges,
        target,
        preferredWitness,
        restart,
        acceptanceNumber,
        yieldedRanges);
  }

  public GroupPlacement withPreferredWitness(int nodeId) {
    return new GroupPlacement(
        id,
        initialVoters,
        initialRanges,
        replicas,
        nodeId,
        restart,
        acceptanceNumber,
        yieldedRanges);
  }

  public GroupPlacement withRestart(GroupRestart next) {
    return new GroupPlacement(
        id,
        initialVoters,
        initialRanges,
        replicas,
        preferredWitness,
        next,
        acceptanceNumber,
        List.of());
  }

  public GroupPlacement withAcceptanceNumber(long number) {
    return new GroupPlacement(
        id,
        initialVoters,
        initialRanges,
        replicas,
        preferredWitness,
        restart,
        number,
        yieldedRanges);
  }

  public GroupPlacement withYieldedRanges(List<KeyRange> ranges) {
    return restart != null
        ? withRestart(restart.withYieldedRanges(ranges))
        : new GroupPlacement(
            id,
            initialVoters,
            initialRanges,
            replicas,
            preferredWitness,
            null,
            acceptanceNumber,
            ranges);
  }

  /** Returns whether a group in {@code epoch} has yet to open the first epoch of its restart. */
  public boolean isRestarting(int epoch) {
    return restart != null && epoch < restart.firstEpoch();
  }

  /** Returns the nodes that restarts of this group have declared lost. */
  public List<NodeRef> getLostNodes() {
    return restart == null ? List.of() : restart.lostNodes();
  }
}
