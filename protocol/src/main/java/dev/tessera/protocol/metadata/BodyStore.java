package dev.tessera.protocol.metadata;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns the {@link Bodies} that reach a group's leader into blobs. Thread-safe. */
public interface BodyStore {
  /** For a node that cannot write blobs. Gateways then store the bodies themselves. */
  BodyStore NONE =
      (_, _, _) ->
          CompletableFuture.failedFuture(
              new RpcException(RpcException.Code.UNAVAILABLE, "This node writes no blobs"));

  /**
   * Returns a new blob for each of {@code bodies}, once all are durable on their volumes' replicas.
   * It completes on any thread, and fails instead of waiting for over a second.
   *
   * @param group the group whose nodes should store them
   * @param isDeferrable whether their clients can afford a few more milliseconds
   */
  CompletableFuture<List<BlobRef>> storeBodies(
      List<byte[]> bodies, EpochRecord group, boolean isDeferrable);
}
