package dev.tessera.s3.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/**
 * Encodes the head of a response, with a small body in the same buffer. No response is chunked, so
 * unlike Netty's encoder this needs no state per connection, which would have left the CPU caches
 * by the time of each response.
 */
final class ResponseEncoder {
  /** Up to this size, a copy costs less than a second buffer and a gathering write. */
  static final int MAX_COPIED_BODY_BYTES = 16_000;

  static final String COMMON_PREFIX = "HTTP/1.1 ";

  private static final int EXPECTED_HEAD_BYTES = 512;
  private static final int CRLF = ('\r' << 8) | '\n';
  private static final int COLON_SPACE = (':' << 8) | ' ';

  private ResponseEncoder() {}

  /** Returns the status line and the headers, in a buffer with room for {@code bodyLength}. */
  static ByteBuf encodeHead(
      ByteBufAllocator allocator, HttpResponseStatus status, HttpHeaders headers, int bodyLength) {
    ByteBuf output = allocator.directBuffer(EXPECTED_HEAD_BYTES + bodyLength);
    ByteBufUtil.writeAscii(output, COMMON_PREFIX);
    ByteBufUtil.writeAscii(output, status.codeAsText());
    ByteBufUtil.writeAscii(output.writeByte(' '), status.reasonPhrase());
    for (var iterator = headers.iteratorCharSequence(); iterator.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = iterator.next();
      ByteBufUtil.writeAscii(output.writeShort(CRLF), header.getKey());
      ByteBufUtil.writeAscii(output.writeShort(COLON_SPACE), header.getValue());
    }
    return output.writeShort(CRLF).writeShort(CRLF);
  }
}
