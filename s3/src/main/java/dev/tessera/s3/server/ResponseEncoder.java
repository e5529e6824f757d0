package dev.tessera.s3.server;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteBuilder;
import dev.tessera.s3.Timestamps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;

/**
 * Encodes the response heads of one event loop. Header names get the case that Amazon S3 uses,
 * because old clients compare them exactly. No response is chunked.
 */
final class ResponseEncoder {
  /** Up to this size, a copy costs less than a second buffer and a gathering write. */
  static final int MAX_COPIED_BODY_BYTES = 16_000;

  private static final AsciiString CONTINUE = AsciiString.of("HTTP/1.1 100 Continue\r\n\r\n");
  private static final AsciiString CONTENT_LENGTH = AsciiString.of("\r\nContent-Length: ");
  private static final AsciiString CLOSE = AsciiString.of("\r\nConnection: close");
  private static final AsciiString KEEP_ALIVE = AsciiString.of("\r\nConnection: keep-alive");
  private static final AsciiString ETAG = AsciiString.of("ETag");
  private static final AsciiString HEAD_END = AsciiString.of("\r\n\r\n");
  private static final int STATUS_LIMIT = 600;
  private static final AsciiString[] STATUS_LINES = new AsciiString[STATUS_LIMIT];

  static {
    for (int status = 100; status < STATUS_LIMIT; status++) {
      STATUS_LINES[status] = AsciiString.of("HTTP/1.1 " + HttpResponseStatus.valueOf(status));
    }
  }

  private final ByteBuilder head = new ByteBuilder();
  private long dateSeconds;

  /** The line of the {@code Date} header, and the name of the request ID. */
  private AsciiString dateLines = AsciiString.EMPTY_STRING;

  static ByteBuf encodeContinue() {
    return Unpooled.wrappedBuffer(CONTINUE.array());
  }

  /** Returns the head of {@code response}, in a buffer with room for {@code bodyLength} more. */
  ByteBuf encodeHead(
      ByteBufAllocator allocator, Exchange exchange, S3Response response, int bodyLength) {
    head.clear().append(STATUS_LINES[response.status]).append(getDateLines());
    head.append(exchange.getRequestId());
    for (int index = 0; index < response.getHeaderCount(); index++) {
      appendName(response.getHeaderName(index));
      head.append(':').append(' ').append(response.getHeaderValue(index));
    }
    if (response.status != 204 && response.status != 304 && !exchange.closeDelimited) {
      head.append(CONTENT_LENGTH).appendDecimal(response.contentLength);
    }
    if (!exchange.keepAlive) {
      head.append(CLOSE);
    } else if (!exchange.getRequest().isHttp11()) {
      head.append(KEEP_ALIVE);
    }
    head.append(HEAD_END);
    return allocator
        .directBuffer(head.getLength() + bodyLength)
        .writeBytes(head.getArray(), 0, head.getLength());
  }

  /** Names with {@code x-amz-} stay in lowercase. Each word of any other starts in uppercase. */
  private void appendName(CharSequence name) {
    int start = head.append('\r').append('\n').getLength();
    head.append(HttpHeaderNames.ETAG.contentEqualsIgnoreCase(name) ? ETAG : name);
    if (!AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)) {
      byte[] bytes = head.getArray();
      for (int index = start; index < head.getLength(); index++) {
        if (index == start || bytes[index - 1] == '-') {
          bytes[index] = (byte) Character.toUpperCase(bytes[index]);
        }
      }
    }
  }

  private AsciiString getDateLines() {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis / 1000 != dateSeconds) {
      dateSeconds = nowMillis / 1000;
      dateLines =
          AsciiString.of(
              "\r\nDate: " + Timestamps.formatHttp(nowMillis) + "\r\nx-amz-request-id: ");
    }
    return dateLines;
  }
}
