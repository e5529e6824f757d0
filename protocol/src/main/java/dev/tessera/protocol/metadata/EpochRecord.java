package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.stream.Stream;

/**
 * The configuration of a group for one epoch. Only {@code sealed} changes within an epoch.
 *
 * @param term the Raft term that opened the epoch; no other term assigns versions in it
 * @param leader the node that led in that term
 * @param ranges disjoint, in key order
 * @param fenceSet the replicas whose majority confirms the epoch to its witness
 */
public record EpochRecord(
    int epoch,
    boolean sealed,
    long term,
    NodeRef leader,
    List<OwnedRange> ranges,
    WitnessIdentity witness,
    List<NodeRef> fenceSet) {
  private static final NodeRef NO_NODE = new NodeRef(0, "");

  /** The state of a group before its first epoch. */
  public static final EpochRecord INITIAL =
      new EpochRecord(0, true, 0, NO_NODE, List.of(), new WitnessIdentity(NO_NODE, 0), List.of());

  public EpochRecord toSealed() {
    return new EpochRecord(epoch, true, term, leader, ranges, witness, fenceSet);
  }

  /** Returns the fence set, after the leader, which applies each entry before its followers do. */
  public List<NodeRef> getReplicasLeaderFirst() {
    return Stream.concat(Stream.of(leader), fenceSet.stream()).distinct().toList();
  }

  public int getMajority() {
    return fenceSet.size() / 2 + 1;
  }

  /** Returns whether a majority of the fence set is unsuspected. */
  public boolean canReachMajority(FailureDetector detector) {
    return fenceSet.stream().filter(node -> !detector.isSuspected(node.address())).count()
        >= getMajority();
  }

  /** Returns whether one owned range contains all of {@code range}. */
  public boolean ownsRange(KeyRange range) {
    for (OwnedRange owned : ranges) {
      if (owned.range().contains(range.start())) {
        return !owned.range().end().isBefore(range.end());
      }
    }
    return false;
  }

  public boolean overlaps(KeyRange range) {
    return ranges.stream().anyMatch(owned -> owned.range().overlaps(range));
  }
}
