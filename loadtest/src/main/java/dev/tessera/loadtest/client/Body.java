package dev.tessera.loadtest.client;

import java.util.function.ObjIntConsumer;

/** Bytes that can be produced repeatedly, so that they need not be held in memory. */
public interface Body {
  /** Passes each block as an array and a length. The array is valid only during the call. */
  void forEachBlock(ObjIntConsumer<byte[]> consumer);

  static Body of(byte[] bytes) {
    return consumer -> consumer.accept(bytes, bytes.length);
  }
}
