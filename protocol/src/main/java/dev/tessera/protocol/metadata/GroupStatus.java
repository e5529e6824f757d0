package dev.tessera.protocol.metadata;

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
    int readsPerSecond) {}
