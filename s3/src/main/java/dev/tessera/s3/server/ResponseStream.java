package dev.tessera.s3.server;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** A response body that the connection pulls one buffer at a time. */
public interface ResponseStream {
  /**
   * Returns the next buffer, which the connection releases. It is called only while bytes remain,
   * and only after the previous buffer has been written.
   */
  CompletableFuture<ByteBuf> readNext();

  /** Releases all resources. It is called once, whether or not the body was sent. */
  void close();
}
