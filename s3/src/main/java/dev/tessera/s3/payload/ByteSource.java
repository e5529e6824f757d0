package dev.tessera.s3.payload;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** A sequence of bytes that one event loop pulls, with one read in progress at a time. */
public interface ByteSource {
  long UNKNOWN_LENGTH = -1;

  /** Receives the outcome of one read. Neither method throws. */
  interface Listener {
    void onBytesRead(ByteBuf bytes);

    void onReadFailed(Throwable failure);
  }

  /** Returns the total number of bytes, or {@link #UNKNOWN_LENGTH}. */
  long getLength();

  /** Reads at most {@code maxBytes}. The caller releases the buffer, which may be empty. */
  CompletableFuture<ByteBuf> read(int maxBytes);

  /** Like {@link #read}, with one call of {@code listener}, possibly before this returns. */
  default void startRead(int maxBytes, Listener listener) {
    read(maxBytes)
        .whenComplete((bytes, failure) -> {
          if (failure == null) {
            listener.onBytesRead(bytes);
          } else {
            listener.onReadFailed(failure);
          }
        });
  }

  /** Returns whether every byte has been read and the end has been validated. */
  boolean isFinished();
}
