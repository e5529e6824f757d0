package dev.tessera.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls that need responses from only some of their nodes. */
public final class Quorums {
  private Quorums() {}

  /**
   * Calls every node. Completes when {@code quorumSize} of them have responded, and fails once that
   * is impossible. All calls must complete on one thread.
   */
  public static <R> CompletableFuture<Empty> callNodes(
      List<NodeRef> nodes, int quorumSize, Function<NodeRef, CompletableFuture<R>> callNode) {
    CompletableFuture<Empty> result = new CompletableFuture<>();
    List<NodeRef> responded = new ArrayList<>();
    List<NodeRef> failed = new ArrayList<>();
    for (NodeRef node : nodes) {
      Futures.onComplete(
          callNode.apply(node),
          _ -> {
            responded.add(node);
            if (responded.size() >= quorumSize) {
              result.complete(Empty.INSTANCE);
            }
          },
          failure -> {
            failed.add(node);
            if (nodes.size() - failed.size() < quorumSize) {
              result.completeExceptionally(failure);
            }
          });
    }
    return result;
  }
}
