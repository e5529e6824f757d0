package dev.tessera.loadtest.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** An incompressible byte sequence. Any range of it can be computed from the seed alone. */
public record Content(long seed, long size) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  /** Returns the bytes from {@code offset}, which must be a multiple of 8. */
  public byte[] generate(long offset, int length) {
    byte[] bytes = new byte[length];
    long firstWordIndex = offset / Long.BYTES;
    int wordCount = length / Long.BYTES;
    for (int index = 0; index < wordCount; index++) {
      WORDS.set(bytes, index * Long.BYTES, getWord(firstWordIndex + index));
    }
    for (int index = wordCount * Long.BYTES; index < length; index++) {
      bytes[index] = getByte(offset + index);
    }
    return bytes;
  }

  public byte[] generate() {
    return generate(0, Math.toIntExact(size));
  }

  /** Returns whether the remaining bytes of {@code actual} equal those from {@code offset}. */
  boolean matches(long offset, ByteBuffer actual) {
    actual.order(ByteOrder.LITTLE_ENDIAN);
    int index = actual.position();
    int limit = actual.limit();
    long base = offset - index;
    long difference = 0;
    for (; index < limit && (base + index) % Long.BYTES != 0; index++) {
      difference |= actual.get(index) ^ getByte(base + index);
    }
    for (long wordIndex = (base + index) / Long.BYTES;
        index <= limit - Long.BYTES;
        index += Long.BYTES) {
      difference |= actual.getLong(index) ^ getWord(wordIndex++);
    }
    for (; index < limit; index++) {
      difference |= actual.get(index) ^ getByte(base + index);
    }
    return difference == 0;
  }

  private long getWord(long wordIndex) {
    return hash(seed, wordIndex);
  }

  private byte getByte(long offset) {
    return (byte) (getWord(offset / Long.BYTES) >>> (offset % Long.BYTES * Byte.SIZE));
  }

  /** Returns element {@code index} of the SplitMix64 sequence of {@code seed}. */
  public static long hash(long seed, long index) {
    long value = seed + index * GOLDEN_GAMMA;
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
