package dev.tessera.loadtest.client;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Bytes that can be produced repeatedly, so that they need not be held in memory. */
public interface Body {
  long size();

  /**
   * Passes each block of a range as an array and a length. The array is valid only during the call.
   *
   * @param start a multiple of 8
   */
  void forEachBlock(long start, long end, ObjIntConsumer<byte[]> consumer);

  default void forEachBlock(ObjIntConsumer<byte[]> consumer) {
    forEachBlock(0, size(), consumer);
  }

  static Body of(byte[] bytes) {
    return new Body() {
      @Override
      public long size() {
        return bytes.length;
      }

      @Override
      public void forEachBlock(long start, long end, ObjIntConsumer<byte[]> consumer) {
        consumer.accept(
            start == 0 ? bytes : Arrays.copyOfRange(bytes, (int) start, (int) end),
            (int) (end - start));
      }
    };
  }
}
