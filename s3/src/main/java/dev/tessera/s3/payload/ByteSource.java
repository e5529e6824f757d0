package dev.tessera.s3.payload;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** A sequence of bytes that one event loop pulls, with one read in progress at a time. */
public interface ByteSource {
  long UNKNOWN_LENGTH = -1;

  /** Returns the total number of bytes, or {@link #UNKNOWN_LENGTH}. */
  long getLength();

  /** Reads at most {@code maxBytes}. The caller releases the buffer, which may be empty. */
  CompletableFuture<ByteBuf> read(int maxBytes);

  /** Returns whether every byte has been read and the end has been validated. */
  boolean isFinished();
}
