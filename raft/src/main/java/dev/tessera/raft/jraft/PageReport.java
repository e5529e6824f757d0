package dev.tessera.raft.jraft;

import dev.tessera.disk.store.PageHasher.PageDigest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

/**
 * A replica's response to {@link ComparisonEntry.HashPage}.
 *
 * @param storeId a random number that changes when the replica reopens or installs a snapshot
 * @param isCopy whether the rows stem from a snapshot that was installed after the last pass that
 *     found all replicas equal
 */
record PageReport(
    String groupName, long requestId, int nodeId, long storeId, boolean isCopy, PageDigest digest) {
  /** The {@code requestId} of a report without a page, by which a copy asks for a pass. */
  static final long UNSOLICITED_ID = 0;

  static final RpcMethod<PageReport, Empty> SEND =
      RpcMethod.of(3, "raft.reportPage", PageReport.class, Empty.class);
}
