package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds ASCII text in a reusable byte array. */
final class AsciiBuilder {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final byte[] UPPERCASE_DIGITS = "0123456789ABCDEF".getBytes(US_ASCII);
  private static final boolean[] IS_UNRESERVED = new boolean[256];

  static {
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~/"
        .chars()
        .forEach(character -> IS_UNRESERVED[character] = true);
  }

  private byte[] bytes = new byte[2048];
  private int length;

  /** Returns the backing array, which is valid until the next change. */
  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  AsciiBuilder clear() {
    length = 0;
    return this;
  }

  @SuppressWarnings("deprecation") // The only bulk copy from a String that allocates nothing.
  AsciiBuilder append(String text) {
    ensureSpace(text.length());
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  AsciiBuilder append(char character) {
    ensureSpace(1);
    bytes[length++] = (byte) character;
    return this;
  }

  /** Appends the text of {@code other} from {@code start}. */
  AsciiBuilder append(AsciiBuilder other, int start) {
    int byteCount = other.length - start;
    ensureSpace(byteCount);
    System.arraycopy(other.bytes, start, bytes, length, byteCount);
    length += byteCount;
    return this;
  }

  AsciiBuilder endLine() {
    return append('\r').append('\n');
  }

  /** Appends a number that is not negative. */
  AsciiBuilder appendDecimal(int value) {
    return value < 10 ? append((char) ('0' + value)) : append(Integer.toString(value));
  }

  /** Appends a digest, whose length is a multiple of 4. */
  AsciiBuilder appendHex(byte[] values) {
    ensureSpace(2 * values.length);
    for (int index = 0; index < values.length; index += Integer.BYTES) {
      WORDS.set(bytes, length + 2 * index, formatHexDigits((int) INTS.get(values, index)));
    }
    length += 2 * values.length;
    return this;
  }

  /** Spreads the 8 digits of {@code value} over 8 bytes, and converts them all at once. */
  private static long formatHexDigits(int value) {
    long digits = Integer.toUnsignedLong(value);
    digits = (digits | digits << 16) & 0x0000FFFF0000FFFFL;
    digits = (digits | digits << 8) & 0x00FF00FF00FF00FFL;
    digits = (digits | digits << 4) & 0x0F0F0F0F0F0F0F0FL;
    long letters = ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return digits + '0' * LOW_BITS + ('a' - '0' - 10) * letters;
  }

  /** Appends {@code path} with the percent-encoding of SigV4, which keeps slashes. */
  AsciiBuilder appendEncodedPath(String path) {
    byte[] values = path.getBytes(UTF_8);
    ensureSpace(3 * values.length);
    int index = length;
    for (byte value : values) {
      if (IS_UNRESERVED[value & 255]) {
        bytes[index++] = value;
      } else {
        bytes[index++] = '%';
        bytes[index++] = UPPERCASE_DIGITS[value >> 4 & 15];
        bytes[index++] = UPPERCASE_DIGITS[value & 15];
      }
    }
    length = index;
    return this;
  }

  private void ensureSpace(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }
}
