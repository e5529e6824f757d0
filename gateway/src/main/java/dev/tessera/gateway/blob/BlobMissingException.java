package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;

/** No replica has the blob. The object may have been replaced, so its metadata is read again. */
public final class BlobMissingException extends RuntimeException {
  public BlobMissingException(BlobRef blob) {
    super("No replica has blob=" + blob, null, false, false);
  }
}
