package dev.tessera.metadata;

import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.query.OutdatedKeys;
import dev.tessera.protocol.metadata.EncryptionRpc;
import dev.tessera.protocol.metadata.EncryptionRpc.KeyPage;
import dev.tessera.protocol.metadata.EncryptionRpc.ListRequest;
import dev.tessera.protocol.metadata.EncryptionRpc.RewrapRequest;
import dev.tessera.protocol.metadata.EncryptionRpc.RewrapResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.RpcServer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Serves {@code tessera master-key rotate}, which sends and receives only wrapped keys. */
record KeyRotationService(NodeContext node, IntFunction<GroupReplica> replicaLookup) {
  void start(RpcServer server) {
    server.register(EncryptionRpc.LIST_OUTDATED_KEYS, this::listOutdatedKeys);
    server.register(EncryptionRpc.REWRAP_KEYS, node.scheduler(), this::rewrapKeys);
  }

  /** The operator discards a master key by this result, so no deposed leader may compute it. */
  private CompletableFuture<KeyPage> listOutdatedKeys(ListRequest request) {
    GroupReplica replica = replicaLookup.apply(request.groupId());
    return replica
        .awaitReadIndex()
        .thenCompose(_ ->
            replica.scanSnapshot((view, state) -> {
              MetadataService.checkOwnership(request.groupId(), state.record(), request.getRange());
              return OutdatedKeys.listPage(view, request);
            }));
  }

  private CompletableFuture<RewrapResult> rewrapKeys(RewrapRequest request) {
    return replicaLookup
        .apply(request.groupId())
        .getLeader()
        .writeMutations(List.copyOf(request.mutations()))
        .thenApply(
            statuses -> new RewrapResult(Collections.frequency(statuses, MutationStatus.OK)));
  }
}
