package dev.tessera.s3.server;

import static dev.tessera.s3.HeadParser.createSyntaxError;
import static dev.tessera.s3.S3Request.MAX_HEADER_COUNT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessera.s3.Decimals;
import dev.tessera.s3.HeadParser;
import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits the input of one connection into heads and body content, one step for each call, so that
 * input which the connection cannot use yet stays undecoded. It rejects every request whose end a
 * proxy could place elsewhere, and then discards all further input.
 */
final class RequestDecoder {
  /** The limit of the request line, of the header section, of a chunk's line and of trailers. */
  static final int MAX_HEADER_BYTES = 16 << 10;

  private static final int LINE_END_LENGTH = 2;
  private static final String TOKEN = "[\\w!#$%&'*+.^`|~-]++";
  private static final String QUOTED_TEXT = "\"(?:[\\t !#-\\[\\]-~]|\\\\[\\t -~])*+\"";

  /** A size below 2^31, and any extensions. */
  private static final Pattern CHUNK_LINE =
      Pattern.compile(
          "0*(\\p{XDigit}{1,7}|[0-7]\\p{XDigit}{7})(?:[ \\t]*+(?:;[ \\t]*+%1$s(?:=(?:%1$s|%2$s))?+)++)?+"
              .formatted(TOKEN, QUOTED_TEXT));

  /** Receives the decoded parts, and must not throw an {@link S3Exception}. */
  interface Listener {
    /**
     * Starts a request. No content follows if {@code bodyLength} is 0.
     *
     * @param bodyLength {@link ByteSource#UNKNOWN_LENGTH} for a chunked body
     */
    void onHead(RequestHead head, long bodyLength);

    /** Takes ownership of {@code content}. */
    void onContent(ByteBuf content, boolean isLast);

    void onMalformedHead(S3Exception error);

    void onMalformedBody();
  }

  private enum State {
    HEAD,
    /** {@link #remainingBytes} of a body with a {@code Content-Length} follow. */
    CONTENT,
    CHUNK_LINE,
    /** {@link #remainingBytes} of a chunk follow. */
    CHUNK_CONTENT,
    CHUNK_END,
    TRAILERS,
    DISCARDING
  }

  private final Listener listener;
  private State state = State.HEAD;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private long remainingBytes;

  // The complete lines of a head or of trailers, which start at the reader index of the input.
  private int scannedBytes;
  private int requestLineBytes;
  private int headerCount;

  RequestDecoder(Listener listener) {
    this.listener = listener;
  }

  /** Takes ownership of {@code received}. */
  void addInput(ByteBuf received) {
    if (input.isReadable()) {
      if (input.refCnt() == 1) {
        input.discardSomeReadBytes();
      }
      input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(received.alloc(), input, received);
    } else {
      input.release();
      input = received;
    }
  }

  boolean hasInput() {
    return input.isReadable();
  }

  int getInputBytes() {
    return input.readableBytes();
  }

  /** Returns the memory that the input retains. */
  int getBufferBytes() {
    return input.capacity();
  }

  /** Replaces the input with a copy, because even one byte retains its whole receive buffer. */
  void compactInput() {
    ByteBuf copy = input.copy();
    input.release();
    input = copy;
  }

  /** Returns the bytes of the current body or chunk that are not in the input yet. */
  long getMissingByteCount() {
    return state == State.CONTENT || state == State.CHUNK_CONTENT
        ? Math.max(0, remainingBytes - input.readableBytes())
        : 0;
  }

  /** Releases the input, and ignores any later input. */
  void discardInput() {
    state = State.DISCARDING;
    releaseInput();
  }

  /** Takes one step, with at most one call of the listener. Returns false if input is missing. */
  boolean decodeNext() {
    boolean hasProgressed;
    try {
      hasProgressed = input.isReadable() && decodeInput();
    } catch (S3Exception error) {
      boolean isHead = state == State.HEAD;
      discardInput();
      if (isHead) {
        listener.onMalformedHead(error);
      } else {
        listener.onMalformedBody();
      }
      return false;
    }
    if (!input.isReadable()) {
      releaseInput();
    }
    return hasProgressed;
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  private boolean decodeInput() {
    return switch (state) {
      case HEAD -> decodeHead();
      case CONTENT, CHUNK_CONTENT -> decodeContent();
      case CHUNK_LINE -> decodeChunkLine();
      case CHUNK_END -> decodeChunkEnd();
      case TRAILERS -> decodeTrailers();
      case DISCARDING -> {
        input.skipBytes(input.readableBytes());
        yield false;
      }
    };
  }

  private boolean decodeHead() {
    boolean startsHead = requestLineBytes == 0;
    if (startsHead && !scanRequestLine()) {
      return false;
    }
    if (!scanHeaderLines()) {
      if (startsHead) {
        // A client of another protocol may wait for a response to its first line.
        HeadParser.parseHead(ByteBufUtil.getBytes(input, input.readerIndex(), requestLineBytes), 0);
      }
      return false;
    }
    int count = headerCount;
    RequestHead head = HeadParser.parseHead(takeScannedLines(), count);
    remainingBytes = findBodyLength(head);
    if (remainingBytes != 0) {
      state = remainingBytes > 0 ? State.CONTENT : State.CHUNK_LINE;
    }
    listener.onHead(head, remainingBytes);
    return true;
  }

  private boolean scanRequestLine() {
    // Some clients send a line end after a body.
    int start = input.forEachByte(value -> value == '\r' || value == '\n');
    input.readerIndex(start < 0 ? input.writerIndex() : start);
    if (start < 0) {
      return false;
    } else if (!HeadParser.isTokenByte(input.getByte(start))) {
      throw createSyntaxError();
    }
    int length = findLineLength(MAX_HEADER_BYTES);
    if (length >= 0) {
      requestLineBytes = length + LINE_END_LENGTH;
      scannedBytes = requestLineBytes;
    }
    return length >= 0;
  }

  /** Returns true once an empty line follows the scanned lines. */
  private boolean scanHeaderLines() {
    while (true) {
      int textBytes = scannedBytes - requestLineBytes - headerCount * LINE_END_LENGTH;
      int length = findLineLength(MAX_HEADER_BYTES - textBytes);
      if (length <= 0) {
        return length == 0;
      } else if (++headerCount > MAX_HEADER_COUNT) {
        throw createSizeError();
      }
      scannedBytes += length + LINE_END_LENGTH;
    }
  }

  /** Returns the length of the line after the scanned ones, or -1 if it is incomplete. */
  private int findLineLength(int maxLength) {
    int start = input.readerIndex() + scannedBytes;
    int limit = start + maxLength + LINE_END_LENGTH;
    int end = input.indexOf(start, Math.min(limit, input.writerIndex()), (byte) '\n');
    if (end < 0) {
      if (input.writerIndex() >= limit) {
        throw createSizeError();
      }
      return -1;
    } else if (end == start || input.getByte(end - 1) != '\r') {
      throw createSyntaxError();
    }
    return end - 1 - start;
  }

  /** Consumes the scanned lines and the empty line after them. */
  private byte[] takeScannedLines() {
    byte[] lines = new byte[scannedBytes];
    input.readBytes(lines).skipBytes(LINE_END_LENGTH);
    scannedBytes = 0;
    requestLineBytes = 0;
    headerCount = 0;
    return lines;
  }

  private static long findBodyLength(RequestHead head) {
    RequestHeaders headers = head.headers();
    int lengthIndex = headers.findIndex(HttpHeaderNames.CONTENT_LENGTH, 0);
    if (headers.contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      String codings =
          String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING))
              .toLowerCase(Locale.ROOT);
      if (lengthIndex >= 0 || !head.isHttp11() || !codings.endsWith("chunked")) {
        throw createSyntaxError();
      } else if (!HttpHeaderValues.CHUNKED.contentEquals(codings)) {
        throw S3Error.NOT_IMPLEMENTED.withMessage(
            "The only supported Transfer-Encoding is chunked.");
      }
      return ByteSource.UNKNOWN_LENGTH;
    } else if (lengthIndex < 0) {
      return 0;
    }
    long length = Decimals.parse(headers.getValueView(lengthIndex));
    if (length < 0
        || length == Long.MAX_VALUE
        || headers.findIndex(HttpHeaderNames.CONTENT_LENGTH, lengthIndex + 1) >= 0) {
      throw createSyntaxError();
    }
    return length;
  }

  private boolean decodeContent() {
    int length = (int) Math.min(remainingBytes, input.readableBytes());
    remainingBytes -= length;
    if (remainingBytes == 0) {
      state = state == State.CONTENT ? State.HEAD : State.CHUNK_END;
    }
    listener.onContent(input.readRetainedSlice(length), state == State.HEAD);
    return true;
  }

  private boolean decodeChunkLine() {
    int length = findLineLength(MAX_HEADER_BYTES);
    if (length < 0) {
      return false;
    }
    Matcher line = CHUNK_LINE.matcher(input.readCharSequence(length, ISO_8859_1));
    if (!line.matches()) {
      throw createSyntaxError();
    }
    input.skipBytes(LINE_END_LENGTH);
    remainingBytes = Integer.parseInt(line.group(1), 16);
    state = remainingBytes == 0 ? State.TRAILERS : State.CHUNK_CONTENT;
    return true;
  }

  private boolean decodeChunkEnd() {
    if (findLineLength(0) < 0) {
      return false;
    }
    input.skipBytes(LINE_END_LENGTH);
    state = State.CHUNK_LINE;
    return true;
  }

  /** S3 has its trailers inside the {@code aws-chunked} content, so these are discarded. */
  private boolean decodeTrailers() {
    if (!scanHeaderLines()) {
      return false;
    }
    HeadParser.checkTrailers(takeScannedLines());
    state = State.HEAD;
    listener.onContent(Unpooled.EMPTY_BUFFER, true);
    return true;
  }

  private static S3Exception createSizeError() {
    return S3Error.REQUEST_HEADER_SECTION_TOO_LARGE.withMessage(
        "The request line and the header section each have at most "
            + MAX_HEADER_BYTES
            + " bytes, in at most "
            + MAX_HEADER_COUNT
            + " headers.");
  }
}
