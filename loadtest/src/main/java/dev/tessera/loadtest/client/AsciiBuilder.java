package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Builds ASCII text in a reusable byte array. */
final class AsciiBuilder {
  private static final byte[] LOWERCASE_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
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

  AsciiBuilder append(AsciiBuilder other) {
    ensureSpace(other.length);
    System.arraycopy(other.bytes, 0, bytes, length, other.length);
    length += other.length;
    return this;
  }

  AsciiBuilder appendHex(byte[] values) {
    ensureSpace(2 * values.length);
    int index = length;
    for (byte value : values) {
      bytes[index++] = LOWERCASE_DIGITS[value >> 4 & 15];
      bytes[index++] = LOWERCASE_DIGITS[value & 15];
    }
    length = index;
    return this;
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
