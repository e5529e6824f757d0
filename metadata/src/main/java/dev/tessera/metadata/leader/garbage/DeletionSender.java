package dev.tessera.metadata.leader.garbage;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends deletions to storage nodes, each time after a new confirmation of leadership. */
record DeletionSender(LeaderTerm term) {
  private static final long DELETE_TIMEOUT_MILLIS = 3_000;

  /** An older confirmation of leadership may predate a pause that spanned a recovery. */
  private static final long MAX_CONFIRMATION_AGE_MILLIS = 5_000;

  /** Returns the nodes that have not acknowledged. Fails without a confirmation. */
  CompletableFuture<Set<NodeRef>> sendDeletions(Map<NodeRef, List<BlobRef>> blobsByNode) {
    // Read before the confirmation, because a pause after it can span an acceptance.
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    long acceptanceNumber = placement == null ? 0 : placement.acceptanceNumber();
    return confirmLeadership()
        .thenCompose(_ ->
            callNodes(
                blobsByNode.keySet(),
                node ->
                    new BlobRpc.DeleteBlobs(
                        blobsByNode.getOrDefault(node, List.of()),
                        term.getGroupId(),
                        term.getState().record().epoch(),
                        acceptanceNumber)));
  }

  /** Sends an empty deletion, and returns the nodes that have not acknowledged it. */
  CompletableFuture<Set<NodeRef>> probeNodes(Collection<NodeRef> nodes) {
    return callNodes(nodes, _ -> new BlobRpc.DeleteBlobs(List.of()));
  }

  private CompletableFuture<Set<NodeRef>> callNodes(
      Collection<NodeRef> nodes, Function<NodeRef, BlobRpc.DeleteBlobs> requestFactory) {
    Set<NodeRef> failedNodes = new LinkedHashSet<>(nodes);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeRef node : nodes) {
      calls.add(
          term.call(
                  node.address(),
                  BlobRpc.DELETE_BLOBS,
                  requestFactory.apply(node),
                  DELETE_TIMEOUT_MILLIS)
              .thenRun(() -> failedNodes.remove(node)));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> failedNodes);
  }

  /**
   * A leader that was paused during a restart or an acceptance has the queue of an abandoned
   * history, whose blobs may be referenced again.
   */
  private CompletableFuture<Void> confirmLeadership() {
    long startMillis = term.getMillis();
    return term.completeOnScheduler(term.getLog().awaitReadIndex())
        .thenRun(() -> {
          long ageMillis = term.getMillis() - startMillis;
          if (term.isRestarting() || ageMillis > MAX_CONFIRMATION_AGE_MILLIS) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The garbage queue may be outdated: restarting=%b, confirmation ageMillis=%d"
                    .formatted(term.isRestarting(), ageMillis));
          }
        });
  }
}
