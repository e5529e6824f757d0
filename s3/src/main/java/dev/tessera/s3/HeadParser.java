package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpMethod;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Validates a request line and header lines by RFC 9112, and records their offsets. Every line must
 * end with CR LF. Anything else throws an {@link S3Exception}.
 */
public final class HeadParser {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int DELETE = 0x7f;
  private static final String VERSION_PREFIX = "HTTP/1.";
  private static final HttpMethod[] COMMON_METHODS = {
    HttpMethod.GET, HttpMethod.HEAD, HttpMethod.PUT, HttpMethod.DELETE, HttpMethod.POST
  };
  private static final boolean[] TOKEN_BYTES = new boolean[256];

  static {
    for (int value = '!'; value < DELETE; value++) {
      TOKEN_BYTES[value] = "\"(),/:;<=>?@[\\]{}".indexOf(value) < 0;
    }
  }

  private final byte[] bytes;
  private int offset;

  private HeadParser(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Parses a request line and the header lines after it. Takes ownership of {@code lines}.
   *
   * @param lines without the empty line that ends a head
   * @param headerCount the expected number of headers
   */
  public static RequestHead parseHead(byte[] lines, int headerCount) {
    HeadParser parser = new HeadParser(lines);
    HttpMethod method = parser.readMethod();
    String uri = parser.readTarget();
    boolean isHttp11 = parser.readVersion();
    return new RequestHead(method, uri, isHttp11, parser.readHeaders(headerCount));
  }

  /** Validates the trailer lines of a chunked body. */
  public static void checkTrailers(byte[] lines) {
    new HeadParser(lines).readHeaders(0);
  }

  /** Returns whether {@code value} can be a part of a method or of a header name. */
  public static boolean isTokenByte(byte value) {
    return TOKEN_BYTES[value & 0xff];
  }

  public static S3Exception createSyntaxError() {
    return S3Error.BAD_REQUEST.withMessage("The request is not valid HTTP/1.1.");
  }

  private HttpMethod readMethod() {
    int length = readToken();
    readSpaces();
    for (HttpMethod method : COMMON_METHODS) {
      if (method.name().length() == length && matchesText(0, method.name())) {
        return method;
      }
    }
    return HttpMethod.valueOf(new String(bytes, 0, length, ISO_8859_1));
  }

  private String readTarget() {
    int start = offset;
    offset = findControlByte(offset, ' ' + 1);
    String target = new String(bytes, start, offset - start, ISO_8859_1);
    readSpaces();
    return target;
  }

  private boolean readVersion() {
    checkSyntax(matchesText(offset, VERSION_PREFIX));
    offset += VERSION_PREFIX.length();
    int minorVersion = peekByte() - '0';
    checkSyntax(minorVersion == 0 || minorVersion == 1);
    offset++;
    readLineEnd();
    return minorVersion == 1;
  }

  private RequestHeaders readHeaders(int expectedCount) {
    RequestHeaders headers = new RequestHeaders(bytes, expectedCount);
    while (offset < bytes.length) {
      int nameStart = offset;
      int nameEnd = readToken();
      checkSyntax(peekByte() == ':');
      offset++;
      skipWhitespace();
      int valueStart = offset;
      int valueEnd = readValue();
      while (isWhitespace(peekByte())) {
        checkSyntax(valueEnd > valueStart);
        valueEnd = readContinuation(valueEnd);
      }
      headers.addOffsets(nameStart, nameEnd, valueStart, valueEnd);
    }
    return headers;
  }

  /** Reads the rest of a line, and returns the end of its text without trailing whitespace. */
  private int readValue() {
    int start = offset;
    offset = findControlByte(offset, ' ');
    while (peekByte() == '\t') {
      offset = findControlByte(offset + 1, ' ');
    }
    int end = offset;
    readLineEnd();
    while (end > start && isWhitespace(bytes[end - 1])) {
      end--;
    }
    return end;
  }

  /** Moves the text of a folded line behind the value, after one space. Returns the new end. */
  private int readContinuation(int valueEnd) {
    skipWhitespace();
    int start = offset;
    int length = readValue() - start;
    // A proxy could take a line of whitespace for the end of the head.
    checkSyntax(length > 0);
    bytes[valueEnd++] = ' ';
    System.arraycopy(bytes, start, bytes, valueEnd, length);
    return valueEnd + length;
  }

  /** Reads at least one token byte, and returns the offset after the last. */
  private int readToken() {
    int end = offset;
    while (end < bytes.length && isTokenByte(bytes[end])) {
      end++;
    }
    checkSyntax(end > offset);
    offset = end;
    return end;
  }

  private void readSpaces() {
    checkSyntax(peekByte() == ' ');
    while (peekByte() == ' ') {
      offset++;
    }
  }

  private void skipWhitespace() {
    while (isWhitespace(peekByte())) {
      offset++;
    }
  }

  private void readLineEnd() {
    checkSyntax(offset + 2 <= bytes.length && bytes[offset] == '\r' && bytes[offset + 1] == '\n');
    offset += 2;
  }

  /** Returns the first offset from {@code start} on of DEL or a byte below {@code limit}. */
  private int findControlByte(int start, int limit) {
    int index = start;
    for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
      long deleteDifference = word ^ (DELETE * LOW_BITS);
      // A borrow can set the bit of a later byte, but never that of a byte before the first match.
      long matches =
          (((word - limit * LOW_BITS) & ~word)
                  | ((deleteDifference - LOW_BITS) & ~deleteDifference))
              & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < bytes.length && (bytes[index] & 0xff) >= limit && bytes[index] != DELETE) {
      index++;
    }
    return index;
  }

  private boolean matchesText(int start, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (start + index == bytes.length || bytes[start + index] != text.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns 0 at the end. */
  private byte peekByte() {
    return offset < bytes.length ? bytes[offset] : 0;
  }

  private static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\t';
  }

  private static void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw createSyntaxError();
    }
  }
}
