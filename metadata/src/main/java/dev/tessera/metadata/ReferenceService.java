package dev.tessera.metadata;

import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.metadata.ReferenceRpc.FindRequest;
import dev.tessera.protocol.metadata.ReferenceRpc.ListRequest;
import dev.tessera.protocol.metadata.ReferenceRpc.ReferencePage;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Answers the storage nodes' queries of back references, on the scan executor. */
record ReferenceService(NodeContext node, IntFunction<GroupReplica> replicaLookup) {
  void start(RpcServer server) {
    server.register(ReferenceRpc.LIST_REFERENCES, this::listReferences);
    server.register(ReferenceRpc.FIND_REFERENCES, this::findReferences);
  }

  private CompletableFuture<ReferencePage> listReferences(ListRequest request) {
    int maxRowCount = Math.clamp(request.maxRowCount(), 1, ReferenceRpc.MAX_PAGE_BLOB_COUNT);
    if (request.omitsStaleRows()) {
      return runLookup(
          request.groupId(),
          queries -> queries.listVerifiedReferences(request.spans(), maxRowCount));
    }
    return replicaLookup
        .apply(request.groupId())
        .scanSnapshot((view, state) ->
            new ReferenceQueries(view, state).listReferences(request.spans(), maxRowCount));
  }

  private CompletableFuture<ReferencePage> findReferences(FindRequest request) {
    if (request.blobs().size() > ReferenceRpc.MAX_PAGE_BLOB_COUNT) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "blobCount=%d exceeds %d"
              .formatted(request.blobs().size(), ReferenceRpc.MAX_PAGE_BLOB_COUNT));
    }
    return runLookup(request.groupId(), queries -> queries.findReferences(request.blobs()));
  }

  private CompletableFuture<ReferencePage> runLookup(
      int groupId, Function<ReferenceQueries, ReferenceQueries.Lookup> query) {
    GroupReplica replica = replicaLookup.apply(groupId);
    return replica
        .scanSnapshot((view, state) -> query.apply(new ReferenceQueries(view, state)))
        .thenApply(lookup -> {
          if (!lookup.staleBlobs().isEmpty()) {
            node.scheduler().execute(() -> pruneRows(replica, lookup.staleBlobs()));
          }
          return lookup.page();
        });
  }

  /** A failure leaves the rows to a later lookup. */
  private static void pruneRows(GroupReplica replica, List<BlobRef> staleBlobs) {
    if (replica.isLeading()) {
      replica.getLeader().commitCommand(new GroupCommand.PruneReferences(staleBlobs, 0));
    }
  }
}
