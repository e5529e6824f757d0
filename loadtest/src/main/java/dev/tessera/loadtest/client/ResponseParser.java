package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Incrementally parses one HTTP/1.1 response, and skips the headers that no check reads. */
final class ResponseParser {
  private static final int MAX_LINE_BYTES = 16 * 1024;
  private static final int MAX_DIGIT_COUNT = 18;
  private static final int MAX_TEXT_BODY_BYTES = 16 * 1024 * 1024;

  private static final String CONTENT_LENGTH = "content-length:";
  private static final String ETAG = "etag:";
  private static final String VERSION_ID = "x-amz-version-id:";
  private static final String DELETE_MARKER = "x-amz-delete-marker: true";
  private static final String TRANSFER_ENCODING = "transfer-encoding:";
  private static final String CONNECTION = "connection:";
  private static final byte[] NO_BYTES = new byte[0];
  private static final int SHARED_TEXT_BYTES = 64 * 1024;
  private static final ThreadLocal<byte[]> SHARED_TEXT =
      ThreadLocal.withInitial(() -> new byte[SHARED_TEXT_BYTES]);
  private static final HttpResponse NO_RESPONSE = new HttpResponse(0);

  private enum State {
    STATUS_LINE,
    HEADERS,
    BODY,
    CHUNK_SIZE,
    CHUNK_END,
    TRAILERS,
    COMPLETE
  }

  private final Call call;
  private final boolean isHeadRequest;
  private State state = State.STATUS_LINE;
  private HttpResponse response = NO_RESPONSE;
  private @Nullable Consumer<ByteBuffer> bodyConsumer;
  private byte[] text = NO_BYTES;
  private long remainingBytes;

  ResponseParser(Call call, boolean isHeadRequest) {
    this.call = call;
    this.isHeadRequest = isHeadRequest;
  }

  /** Consumes input, and returns the response once it is complete. */
  @Nullable HttpResponse parse(ByteBuf input) {
    while (state != State.COMPLETE) {
      if (!(state == State.BODY ? readBody(input) : readLine(input))) {
        return null;
      }
    }
    return response;
  }

  private boolean readBody(ByteBuf input) {
    int length = (int) Math.min(remainingBytes, input.readableBytes());
    if (bodyConsumer != null) {
      bodyConsumer.accept(input.nioBuffer(input.readerIndex(), length));
    } else if (length > 0) {
      appendText(input, length);
    }
    input.skipBytes(length);
    remainingBytes -= length;
    if (remainingBytes > 0) {
      return false;
    }
    state = response.isChunked ? State.CHUNK_END : State.COMPLETE;
    return true;
  }

  /** A small body that arrives in one part is checked at once, so it needs no array of its own. */
  private void appendText(ByteBuf input, int length) {
    int previousLength = response.body.length();
    int newLength = previousLength + length;
    if (newLength > MAX_TEXT_BODY_BYTES) {
      throw new DecoderException("response body exceeds " + MAX_TEXT_BODY_BYTES + " bytes");
    }
    if (!response.isChunked && length == response.contentLength && length <= SHARED_TEXT_BYTES) {
      text = SHARED_TEXT.get();
    } else if (newLength > text.length) {
      text = Arrays.copyOf(text, Math.max(newLength, 2 * text.length));
    }
    input.getBytes(input.readerIndex(), text, previousLength, length);
    response.body = new ByteText(text, newLength);
  }

  private boolean readLine(ByteBuf input) {
    int start = input.readerIndex();
    int lineFeedIndex = input.indexOf(start, input.writerIndex(), (byte) '\n');
    if (lineFeedIndex < 0) {
      if (input.readableBytes() > MAX_LINE_BYTES) {
        throw new DecoderException("response line exceeds " + MAX_LINE_BYTES + " bytes");
      }
      return false;
    }
    int length = lineFeedIndex - 1 - start;
    switch (state) {
      case STATUS_LINE -> {
        if (length < 12 || !hasPrefix(input, start, length, "http/1.")) {
          throw new DecoderException("response does not start with a status line");
        }
        response = new HttpResponse((int) parseDecimal(input, start + 9, start + 12));
        state = State.HEADERS;
      }
      case HEADERS -> {
        if (length == 0) {
          startBody();
        } else {
          readHeader(input, start, length);
        }
      }
      case CHUNK_SIZE -> {
        remainingBytes = Integer.parseUnsignedInt(input.toString(start, length, ISO_8859_1), 16);
        state = remainingBytes == 0 ? State.TRAILERS : State.BODY;
      }
      case CHUNK_END -> state = State.CHUNK_SIZE;
      case TRAILERS -> state = length == 0 ? State.COMPLETE : State.TRAILERS;
      case BODY, COMPLETE -> throw new IllegalStateException("state=" + state + " has no lines");
    }
    input.readerIndex(lineFeedIndex + 1);
    return true;
  }

  private void readHeader(ByteBuf input, int start, int length) {
    int end = start + length;
    switch (AsciiString.toLowerCase((char) input.getByte(start))) {
      case 'c' -> {
        if (hasPrefix(input, start, length, CONTENT_LENGTH)) {
          response.contentLength = parseDecimal(input, start + CONTENT_LENGTH.length(), end);
        } else if (hasPrefix(input, start, length, CONNECTION)) {
          response.closesConnection =
              getValue(input, start + CONNECTION.length(), end).equalsIgnoreCase("close");
        }
      }
      case 'e' -> {
        if (hasPrefix(input, start, length, ETAG)) {
          response.etag = getValue(input, start + ETAG.length(), end);
        }
      }
      case 't' -> response.isChunked |= hasPrefix(input, start, length, TRANSFER_ENCODING);
      case 'x' -> {
        if (hasPrefix(input, start, length, VERSION_ID)) {
          response.versionId = getValue(input, start + VERSION_ID.length(), end);
        } else if (hasPrefix(input, start, length, DELETE_MARKER)) {
          response.isDeleteMarker = true;
        }
      }
      default -> {}
    }
  }

  private void startBody() {
    bodyConsumer = call.openBody(response);
    if (isHeadRequest || response.status == 204 || response.status == 304) {
      state = State.COMPLETE;
    } else if (response.isChunked) {
      state = State.CHUNK_SIZE;
    } else if (response.contentLength >= 0) {
      remainingBytes = response.contentLength;
      state = State.BODY;
    } else {
      throw new DecoderException("response has neither Content-Length nor Transfer-Encoding");
    }
  }

  /** Compares without regard to case. {@code prefix} is in lowercase. */
  private static boolean hasPrefix(ByteBuf input, int start, int length, String prefix) {
    if (length < prefix.length()) {
      return false;
    }
    // Names differ most often in their length, and so in the index of their colon.
    for (int index = prefix.length() - 1; index >= 0; index--) {
      if (AsciiString.toLowerCase((char) input.getByte(start + index)) != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private static String getValue(ByteBuf input, int start, int end) {
    int first = start < end && input.getByte(start) == ' ' ? start + 1 : start;
    return input.toString(first, end - first, ISO_8859_1).strip();
  }

  /** Parses digits with optional spaces around them. */
  private static long parseDecimal(ByteBuf input, int start, int end) {
    int first = start;
    int last = end - 1;
    while (first <= last && isSpace(input.getByte(first))) {
      first++;
    }
    while (first <= last && isSpace(input.getByte(last))) {
      last--;
    }
    boolean isValid = first <= last && last - first < MAX_DIGIT_COUNT;
    long value = 0;
    for (int index = first; isValid && index <= last; index++) {
      int digit = input.getByte(index) - '0';
      isValid = digit >= 0 && digit <= 9;
      value = 10 * value + digit;
    }
    if (!isValid) {
      throw new DecoderException(
          "response has the malformed number '" + getValue(input, start, end) + "'");
    }
    return value;
  }

  private static boolean isSpace(byte character) {
    return character == ' ' || character == '\t';
  }
}
