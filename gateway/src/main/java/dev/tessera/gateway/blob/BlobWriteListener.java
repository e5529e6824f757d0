package dev.tessera.gateway.blob;

import dev.tessera.gateway.trace.Traceable;
import dev.tessera.protocol.blob.BlobRef;

/** Receives the outcome of {@link BlobClient#startWrite}. */
public interface BlobWriteListener extends Traceable {
  void onBlobWritten(BlobRef blob);

  void onBlobWriteFailed(RuntimeException failure);
}
