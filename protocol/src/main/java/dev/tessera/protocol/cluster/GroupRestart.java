package dev.tessera.protocol.cluster;

import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.stream.Stream;

/**
 * An operator's decision to continue a group without a majority of its replicas. It stays in the
 * group's placement for good. See journal/group-restart.md.
 *
 * @param firstEpoch the epoch that the restart opens; it exceeds every epoch of the lost history
 * @param lastTerm the highest Raft term in the logs of {@code survivors} at the decision
 * @param survivors the replicas with an intact log, which become the only voters
 * @param lostNodes the nodes whose IDs are revoked, by this restart or an earlier one
 * @param yieldedRanges the ranges in which an operator has given up the group's claims from before
 *     wire version 3; empty before that version
 */
public record GroupRestart(
    int firstEpoch,
    long lastTerm,
    List<NodeRef> survivors,
    List<NodeRef> lostNodes,
    List<KeyRange> yieldedRanges) {
  /** More epoch changes than a group makes in hours of continuous failures. */
  public static final int SKIPPED_EPOCH_COUNT = 1 << 20;

  public GroupRestart(
      int firstEpoch, long lastTerm, List<NodeRef> survivors, List<NodeRef> lostNodes) {
    this(firstEpoch, lastTerm, survivors, lostNodes, List.of());
  }

  public static List<KeyRange> listYieldedRanges(GroupPlacement group) {
    return getChoiceBase(group).yieldedRanges;
  }

  /**
   * Returns the value that an operator's choice amends: the restart of {@code group}, or one with
   * {@code firstEpoch} 0, which no placement stores.
   */
  public static GroupRestart getChoiceBase(GroupPlacement group) {
    GroupRestart restart = group.restart();
    return restart != null
        ? restart
        : new GroupRestart(0, 0, List.of(), List.of(), group.yieldedRanges());
  }

  public GroupRestart withYieldedRange(KeyRange range) {
    return withYieldedRanges(Stream.concat(yieldedRanges.stream(), Stream.of(range)).toList());
  }

  public GroupRestart withYieldedRanges(List<KeyRange> ranges) {
    return new GroupRestart(firstEpoch, lastTerm, survivors, lostNodes, ranges);
  }
}
