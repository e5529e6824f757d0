package dev.tessera.gateway.blob;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Bodies;
import java.util.concurrent.CompletableFuture;

/** An event loop's access to blobs, for the {@link Bodies} of its mutations. */
public interface BodyClient {
  /** Stores a body that the leader of {@code key} has declined. */
  CompletableFuture<BlobRef> storeBody(ObjectKey key, byte[] body);

  /** Caches a body that a leader has stored as {@code blob}. */
  void cacheBody(BlobRef blob, byte[] body);
}
