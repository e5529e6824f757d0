package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a request in their received order, as offsets into the received bytes. A string is
 * created only for a value that a caller reads. Names are compared without case, and values have
 * one character per byte.
 */
public final class RequestHeaders {
  // The fields of one header in the array of all offsets.
  private static final int NAME_START = 0;
  private static final int NAME_LENGTH = 1;
  private static final int VALUE_START = 2;
  private static final int VALUE_LENGTH = 3;
  private static final int NAME_HASH = 4;
  private static final int OFFSETS_PER_HEADER = 5;

  private byte[] bytes;
  private int byteCount;
  private int[] offsets;
  private int headerCount;

  /**
   * A Bloom filter of the names, with one bit in each word. It answers most failing lookups without
   * the arrays, which leave the CPU caches while a request waits.
   */
  private long lowFilterBits;

  private long highFilterBits;

  public RequestHeaders() {
    this(new byte[0], 0);
  }

  /** Takes ownership of {@code bytes}, whose headers the caller adds by {@link #addOffsets}. */
  RequestHeaders(byte[] bytes, int expectedCount) {
    this.bytes = bytes;
    this.byteCount = bytes.length;
    this.offsets = new int[expectedCount * OFFSETS_PER_HEADER];
  }

  /** Returns the length of the array that holds the head. */
  public int getBufferLength() {
    return bytes.length;
  }

  public int size() {
    return headerCount;
  }

  /** Returns the name at {@code index} in its received case, without a copy. */
  public AsciiString getName(int index) {
    return new AsciiString(
        bytes, getOffset(index, NAME_START), getOffset(index, NAME_LENGTH), false);
  }

  public String getValue(int index) {
    return new String(
        bytes, getOffset(index, VALUE_START), getOffset(index, VALUE_LENGTH), ISO_8859_1);
  }

  /** Returns the value at {@code index} without a copy. */
  public AsciiString getValueView(int index) {
    return new AsciiString(
        bytes, getOffset(index, VALUE_START), getOffset(index, VALUE_LENGTH), false);
  }

  public boolean hasName(int index, CharSequence name) {
    return getOffset(index, NAME_LENGTH) == name.length() && hasNamePrefix(index, name);
  }

  public boolean hasNamePrefix(int index, CharSequence prefix) {
    int length = prefix.length();
    if (getOffset(index, NAME_LENGTH) < length) {
      return false;
    }
    int start = getOffset(index, NAME_START);
    if (prefix instanceof AsciiString ascii
        && Arrays.equals(
            bytes,
            start,
            start + length,
            ascii.array(),
            ascii.arrayOffset(),
            ascii.arrayOffset() + length)) {
      return true;
    }
    for (int offset = 0; offset < length; offset++) {
      char received = (char) bytes[start + offset];
      char expected = prefix.charAt(offset);
      if (received != expected
          && AsciiString.toLowerCase(received) != AsciiString.toLowerCase(expected)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first index from {@code startIndex} on that has {@code name}, or -1. */
  public int findIndex(CharSequence name, int startIndex) {
    int length = name.length();
    int hash = length == 0 ? 0 : hashName(length, name.charAt(length / 2), name.charAt(length - 1));
    if ((lowFilterBits & selectLowBit(hash)) != 0 && (highFilterBits & selectHighBit(hash)) != 0) {
      for (int index = startIndex; index < headerCount; index++) {
        if (getOffset(index, NAME_HASH) == hash && hasName(index, name)) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Ignores the case of the characters, of which it takes the low five bits. */
  private static int hashName(int length, int middleCharacter, int lastCharacter) {
    return (length << 10 | (middleCharacter & 0x1f) << 5 | (lastCharacter & 0x1f)) * 0x9e3779b9;
  }

  private static long selectLowBit(int hash) {
    return 1L << (hash >>> 26);
  }

  private static long selectHighBit(int hash) {
    return 1L << (hash >>> 20);
  }

  public boolean contains(CharSequence name) {
    return findIndex(name, 0) >= 0;
  }

  /** Returns the first value of {@code name}, or null. */
  public @Nullable String get(CharSequence name) {
    int index = findIndex(name, 0);
    return index < 0 ? null : getValue(index);
  }

  public String get(CharSequence name, String defaultValue) {
    int index = findIndex(name, 0);
    return index < 0 ? defaultValue : getValue(index);
  }

  /** Like {@link #get(CharSequence)}, without a copy. */
  public @Nullable AsciiString getView(CharSequence name) {
    int index = findIndex(name, 0);
    return index < 0 ? null : getValueView(index);
  }

  public List<String> getAll(CharSequence name) {
    List<String> values = new ArrayList<>(1);
    for (int index = findIndex(name, 0); index >= 0; index = findIndex(name, index + 1)) {
      values.add(getValue(index));
    }
    return values;
  }

  /** Returns whether the comma-separated values of {@code name} have {@code token}, in any case. */
  public boolean containsToken(CharSequence name, CharSequence token) {
    for (int index = findIndex(name, 0); index >= 0; index = findIndex(name, index + 1)) {
      for (String element : getValue(index).split(",", -1)) {
        if (AsciiString.contentEqualsIgnoreCase(element.trim(), token)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Appends a header. The caller has validated {@code name} and {@code value}. */
  public RequestHeaders add(CharSequence name, String value) {
    int nameStart = byteCount;
    int valueStart = nameStart + name.length();
    appendBytes(name.toString().getBytes(ISO_8859_1));
    appendBytes(value.getBytes(ISO_8859_1));
    addOffsets(nameStart, valueStart, valueStart, byteCount);
    return this;
  }

  /** Replaces all values of {@code name}. */
  public void set(CharSequence name, String value) {
    remove(name);
    add(name, value);
  }

  public void remove(CharSequence name) {
    for (int index = findIndex(name, 0); index >= 0; index = findIndex(name, index)) {
      headerCount--;
      System.arraycopy(
          offsets,
          (index + 1) * OFFSETS_PER_HEADER,
          offsets,
          index * OFFSETS_PER_HEADER,
          (headerCount - index) * OFFSETS_PER_HEADER);
    }
  }

  void addOffsets(int nameStart, int nameEnd, int valueStart, int valueEnd) {
    int base = headerCount++ * OFFSETS_PER_HEADER;
    if (base == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * (base + OFFSETS_PER_HEADER));
    }
    offsets[base + NAME_START] = nameStart;
    offsets[base + NAME_LENGTH] = nameEnd - nameStart;
    offsets[base + VALUE_START] = valueStart;
    offsets[base + VALUE_LENGTH] = valueEnd - valueStart;
    int length = nameEnd - nameStart;
    int hash =
        length == 0 ? 0 : hashName(length, bytes[nameStart + length / 2], bytes[nameEnd - 1]);
    offsets[base + NAME_HASH] = hash;
    lowFilterBits |= selectLowBit(hash);
    highFilterBits |= selectHighBit(hash);
  }

  private int getOffset(int index, int field) {
    return offsets[index * OFFSETS_PER_HEADER + field];
  }

  /** Existing bytes never change, so the views of earlier values stay valid. */
  private void appendBytes(byte[] source) {
    if (byteCount + source.length > bytes.length) {
      bytes = Arrays.copyOf(bytes, (byteCount + source.length) * 3 / 2);
    }
    System.arraycopy(source, 0, bytes, byteCount, source.length);
    byteCount += source.length;
  }
}
