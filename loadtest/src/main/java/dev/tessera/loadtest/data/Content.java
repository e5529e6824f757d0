package dev.tessera.loadtest.data;

import dev.tessera.loadtest.client.Body;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;

/** An incompressible byte sequence. Any range of it can be computed from the seed alone. */
public record Content(long seed, long size) implements Body {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final int WORDS_PER_BLOCK = 512;
  private static final int BLOCK_BYTES = WORDS_PER_BLOCK * Long.BYTES;

  /** With these as a table, the compiler vectorizes {@link #writeBlock}. */
  private static final long[] GAMMA_MULTIPLES =
      LongStream.range(0, WORDS_PER_BLOCK).map(index -> index * GOLDEN_GAMMA).toArray();

  private static final ThreadLocal<byte[]> BLOCK =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

  /** Returns the bytes from {@code offset}, which must be a multiple of 8. */
  public byte[] generate(long offset, int length) {
    byte[] bytes = new byte[length];
    long firstWordIndex = offset / Long.BYTES;
    int wordCount = length / Long.BYTES;
    for (int index = 0; index < wordCount; index += WORDS_PER_BLOCK) {
      writeBlock(
          firstWordIndex + index,
          Math.min(WORDS_PER_BLOCK, wordCount - index),
          bytes,
          index * Long.BYTES);
    }
    for (int index = wordCount * Long.BYTES; index < length; index++) {
      bytes[index] = getByte(offset + index);
    }
    return bytes;
  }

  public byte[] generate() {
    return generate(0, Math.toIntExact(size));
  }

  @Override
  public void forEachBlock(long start, long end, ObjIntConsumer<byte[]> consumer) {
    byte[] block = BLOCK.get();
    for (long offset = start; offset < end; offset += BLOCK_BYTES) {
      int length = (int) Math.min(BLOCK_BYTES, end - offset);
      writeBlock(offset / Long.BYTES, Math.ceilDiv(length, Long.BYTES), block, 0);
      consumer.accept(block, length);
    }
  }

  /** Returns whether the remaining bytes of {@code actual} equal those from {@code offset}. */
  boolean matches(long offset, ByteBuffer actual) {
    byte[] expected = BLOCK.get();
    for (int index = 0; index < actual.remaining(); ) {
      int skippedBytes = (int) ((offset + index) % Long.BYTES);
      int length = Math.min(actual.remaining() - index, BLOCK_BYTES - skippedBytes);
      writeBlock(
          (offset + index) / Long.BYTES,
          Math.ceilDiv(skippedBytes + length, Long.BYTES),
          expected,
          0);
      if (!actual
          .slice(actual.position() + index, length)
          .equals(ByteBuffer.wrap(expected, skippedBytes, length))) {
        return false;
      }
      index += length;
    }
    return true;
  }

  private void writeBlock(long firstWordIndex, int wordCount, byte[] output, int outputIndex) {
    long firstState = seed + firstWordIndex * GOLDEN_GAMMA;
    for (int index = 0; index < wordCount; index++) {
      WORDS.set(
          output, outputIndex + index * Long.BYTES, mixBits(firstState + GAMMA_MULTIPLES[index]));
    }
  }

  private byte getByte(long offset) {
    return (byte) (hash(seed, offset / Long.BYTES) >>> (offset % Long.BYTES * Byte.SIZE));
  }

  /** Returns element {@code index} of the SplitMix64 sequence of {@code seed}. */
  public static long hash(long seed, long index) {
    return mixBits(seed + index * GOLDEN_GAMMA);
  }

  private static long mixBits(long state) {
    long value = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
