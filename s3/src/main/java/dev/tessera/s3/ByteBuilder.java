package dev.tessera.s3;

import io.netty.util.AsciiString;
import java.util.Arrays;

/** Builds text with one byte per character in an array that its owner reuses. */
public final class ByteBuilder {
  private byte[] bytes = new byte[1024];
  private int length;

  /** Returns the array, whose first {@link #getLength} bytes are the text. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  public ByteBuilder clear() {
    length = 0;
    return this;
  }

  public ByteBuilder append(char character) {
    reserveBytes(1);
    bytes[length++] = (byte) character;
    return this;
  }

  public ByteBuilder append(AsciiString text) {
    reserveBytes(text.length());
    System.arraycopy(text.array(), text.arrayOffset(), bytes, length, text.length());
    length += text.length();
    return this;
  }

  /** Appends {@code text}, with {@code ?} for each character that does not fit in a byte. */
  public ByteBuilder append(CharSequence text) {
    if (text instanceof AsciiString ascii) {
      return append(ascii);
    }
    String string = text.toString();
    reserveBytes(string.length());
    for (int index = 0; index < string.length(); index++) {
      bytes[length + index] = AsciiString.c2b(string.charAt(index));
    }
    length += string.length();
    return this;
  }

  /** Appends {@code value}, which is not negative. */
  public ByteBuilder appendDecimal(long value) {
    int digitCount = 1;
    for (long rest = value / 10; rest > 0; rest /= 10) {
      digitCount++;
    }
    reserveBytes(digitCount);
    for (int index = length + digitCount - 1; index >= length; index--, value /= 10) {
      bytes[index] = (byte) ('0' + value % 10);
    }
    length += digitCount;
    return this;
  }

  /** Appends two lowercase hexadecimal digits for each byte of {@code source}. */
  public ByteBuilder appendHex(byte[] source) {
    reserveBytes(2 * source.length);
    int end = length;
    for (byte value : source) {
      bytes[end++] = toHexDigit(value >> 4);
      bytes[end++] = toHexDigit(value);
    }
    length = end;
    return this;
  }

  /** Returns the lowercase digit of the lowest four bits of {@code value}. */
  public static byte toHexDigit(int value) {
    return (byte) "0123456789abcdef".charAt(value & 0xf);
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }
}
