package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.LostDates;
import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param version the last applied version
 * @param clockMillis the group's clock, as last stamped in the log
 * @param leading whether this replica leads; the load figures are 0 on the others
 * @param confirming whether this replica has caught up since it started, and so confirms epochs
 * @param moving whether a range is moving into or out of the group
 * @param readsPerSecond reads that the witness validated
 * @param dateLimitMillis the group's date limit if this replica leads the epoch of {@code record};
 *     otherwise, and before wire version 3, 0
 * @param lostDates covers the ranges of {@code record}; empty before wire version 3
 */
public record GroupStatus(
    int groupId,
    EpochRecord record,
    long version,
    long clockMillis,
    boolean leading,
    boolean confirming,
    List<NodeRef> voters,
    boolean moving,
    long sizeBytes,
    int writesPerSecond,
    int readsPerSecond,
    long dateLimitMillis,
    List<LostDates> lostDates) {
  public GroupStatus(
      int groupId,
      EpochRecord record,
      long version,
      long clockMillis,
      boolean leading,
      boolean confirming,
      List<NodeRef> voters,
      boolean moving,
      long sizeBytes,
      int writesPerSecond,
      int readsPerSecond) {
    this(
        groupId,
        record,
        version,
        clockMillis,
        leading,
        confirming,
        voters,
        moving,
        sizeBytes,
        writesPerSecond,
        readsPerSecond,
        0,
        List.of());
  }
}
