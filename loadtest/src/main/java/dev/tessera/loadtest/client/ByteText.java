package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** The start of a byte array as ISO 8859-1 text, without a copy. */
public final class ByteText implements CharSequence {
  static final ByteText EMPTY = new ByteText(new byte[0], 0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final byte[] bytes;
  private final int length;

  ByteText(byte[] bytes, int length) {
    this.bytes = bytes;
    this.length = length;
  }

  public static ByteText of(String text) {
    return new ByteText(text.getBytes(ISO_8859_1), text.length());
  }

  /** Returns whether {@code text} has {@code expected} at {@code start}. */
  public static boolean hasTextAt(CharSequence text, int start, String expected) {
    if (start < 0 || start > text.length() - expected.length()) {
      return false;
    }
    for (int index = 0; index < expected.length(); index++) {
      if (text.charAt(start + index) != expected.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index of the next {@code <} from {@code start}, or the length if there is none. */
  public int findTagStart(int start) {
    return findCharacter('<', start);
  }

  /** Returns the next index of {@code character} from {@code start}, or else the length. */
  public int findCharacter(char character, int start) {
    int index = start;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      long differences = (long) WORDS.get(bytes, index) ^ LOW_BITS * character;
      long zeroBytes = (differences - LOW_BITS) & ~differences & HIGH_BITS;
      if (zeroBytes != 0) {
        return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (index < length && bytes[index] != character) {
      index++;
    }
    return Math.min(index, length);
  }

  /**
   * Returns the {@code count} bytes at {@code start}, at most 8, with the first in the low bits.
   */
  public long getWord(int start, int count) {
    long word = 0;
    if (start <= length - Long.BYTES) {
      word = (long) WORDS.get(bytes, start);
    } else {
      for (int index = length - 1; index >= start; index--) {
        word = word << Byte.SIZE | (bytes[index] & 255);
      }
    }
    return count >= Long.BYTES ? word : word & ((1L << (count * Byte.SIZE)) - 1);
  }

  /** Returns whether the {@code count} bytes at {@code left} equal those at {@code right}. */
  public boolean hasEqualRegions(int left, int right, int count) {
    for (int offset = 0; offset < count; offset += Long.BYTES) {
      if (getWord(left + offset, count - offset) != getWord(right + offset, count - offset)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index after the first {@code tag} that begins in {@code [start, end)}, or -1. */
  public int findTagEnd(String tag, int start, int end) {
    for (int index = findTagStart(start); index < end; index = findTagStart(index + 1)) {
      if (hasTextAt(this, index, tag)) {
        return index + tag.length();
      }
    }
    return -1;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public char charAt(int index) {
    return (char) (bytes[Objects.checkIndex(index, length)] & 255);
  }

  @Override
  public String subSequence(int start, int end) {
    Objects.checkFromToIndex(start, end, length);
    return new String(bytes, start, end - start, ISO_8859_1);
  }

  @Override
  public String toString() {
    return subSequence(0, length);
  }
}
