package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Incrementally parses one HTTP/1.1 response, and skips the headers that no check reads. */
final class ResponseParser {
  private static final int MAX_LINE_BYTES = 16 * 1024;
  private static final int MAX_TEXT_BODY_BYTES = 16 * 1024 * 1024;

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
  private HttpResponse response = new HttpResponse(0);
  private @Nullable Consumer<ByteBuffer> bodyConsumer;
  private @Nullable StringBuilder text;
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
    if (text != null) {
      response.body = text.toString();
    }
    return response;
  }

  private boolean readBody(ByteBuf input) {
    int length = (int) Math.min(remainingBytes, input.readableBytes());
    if (bodyConsumer != null) {
      bodyConsumer.accept(input.nioBuffer(input.readerIndex(), length));
    } else {
      if (text == null) {
        text = new StringBuilder(length);
      }
      if (text.length() + length > MAX_TEXT_BODY_BYTES) {
        throw new DecoderException("response body exceeds " + MAX_TEXT_BODY_BYTES + " bytes");
      }
      text.append(input.toString(input.readerIndex(), length, ISO_8859_1));
    }
    input.skipBytes(length);
    remainingBytes -= length;
    if (remainingBytes > 0) {
      return false;
    }
    state = response.isChunked ? State.CHUNK_END : State.COMPLETE;
    return true;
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
        String line = input.toString(start, length, ISO_8859_1);
        if (!line.startsWith("HTTP/1.")) {
          throw new DecoderException("response does not start with a status line");
        }
        response = new HttpResponse(Integer.parseInt(line, 9, 12, 10));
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
    int initial = input.getByte(start) | 0x20;
    if (initial != 'c' && initial != 'e' && initial != 't') {
      return;
    }
    String line = input.toString(start, length, ISO_8859_1);
    if (hasName(line, "content-length:")) {
      response.contentLength = Long.parseUnsignedLong(getValue(line));
    } else if (hasName(line, "etag:")) {
      response.etag = getValue(line);
    } else if (hasName(line, "transfer-encoding:")) {
      response.isChunked = true;
    } else if (hasName(line, "connection:")) {
      response.closesConnection = getValue(line).equalsIgnoreCase("close");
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

  private static boolean hasName(String line, String nameAndColon) {
    return line.length() >= nameAndColon.length()
        && line.charAt(nameAndColon.length() - 1) == ':'
        && line.regionMatches(true, 0, nameAndColon, 0, nameAndColon.length());
  }

  private static String getValue(String line) {
    return line.substring(line.indexOf(':') + 1).strip();
  }
}
