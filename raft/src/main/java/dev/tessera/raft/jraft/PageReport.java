package dev.tessera.raft.jraft;

import dev.tessera.disk.store.PageHasher.PageDigest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

/**
 * A replica's response to {@link ComparisonEntry.HashPage}.
 *
 * @param storeId a random number that changes when the replica reopens or installs a snapshot
 */
record PageReport(String groupName, long requestId, int nodeId, long storeId, PageDigest digest) {
  static final RpcMethod<PageReport, Empty> SEND =
      RpcMethod.of(3, "raft.reportPage", PageReport.class, Empty.class);
}
