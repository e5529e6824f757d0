package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;

/** Receives the outcome of {@link BlobClient#startWrite}. */
public interface BlobWriteListener {
  void onBlobWritten(BlobRef blob);

  void onBlobWriteFailed(RuntimeException failure);
}
