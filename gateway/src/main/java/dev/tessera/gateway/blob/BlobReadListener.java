package dev.tessera.gateway.blob;

import dev.tessera.gateway.trace.Traceable;
import io.netty.buffer.ByteBuf;

/** Receives the outcome of {@link BlobClient#startRead}. */
public interface BlobReadListener extends Traceable {
  /** Receives the verified bytes, and releases {@code data}. */
  void onBlobRead(ByteBuf data);

  void onBlobReadFailed(RuntimeException failure);
}
