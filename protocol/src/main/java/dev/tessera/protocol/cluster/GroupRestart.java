package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * An operator's decision to continue a group without a majority of its replicas. It stays in the
 * group's placement for good. See journal/group-restart.md.
 *
 * @param firstEpoch the epoch that the restart opens; it exceeds every epoch of the lost history
 * @param lastTerm the highest Raft term in the logs of {@code survivors} at the decision
 * @param survivors the replicas with an intact log, which become the only voters
 * @param lostNodes the nodes whose IDs are revoked, by this restart or an earlier one
 */
public record GroupRestart(
    int firstEpoch, long lastTerm, List<NodeRef> survivors, List<NodeRef> lostNodes) {
  /** More epoch changes than a group makes in hours of continuous failures. */
  public static final int SKIPPED_EPOCH_COUNT = 1 << 20;
}
