package dev.tessera.protocol.blob;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/** The procedures of a storage node's blob service. */
public final class BlobMethods {
  /** Deletes blobs from one replica. Idempotent, and durable when acknowledged. */
  public static final RpcMethod<DeleteBlobs, Empty> DELETE_BLOBS =
      RpcMethod.of(70, "deleteBlobs", DeleteBlobs.class, Empty.class).onBulkLane();

  private BlobMethods() {}

  /** Blobs that no object references. The other replicas learn of the deletion from this one. */
  public record DeleteBlobs(List<BlobRef> blobs) {}
}
