package dev.tessera.gateway.blob;

import dev.tessera.gateway.trace.Traceable;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of {@link BlobClient#startWrite}. */
public interface BlobWriteListener extends Traceable {
  /**
   * Returns the key of the blob's object, on whose group's nodes a small blob is stored, or null.
   */
  default @Nullable ObjectKey getKey() {
    return null;
  }

  void onBlobWritten(BlobRef blob);

  void onBlobWriteFailed(RuntimeException failure);
}
