package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.s3.RequestHead;
import dev.tessera.s3.S3Exception;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The result of decoding the input of one connection, in a form that two decoders can share. */
final class DecodedStream implements RequestDecoder.Listener {
  /** The requests that have ended. */
  final List<String> requests = new ArrayList<>();

  /** The S3 error code of a rejection, or empty. */
  String rejection = "";

  private final StringBuilder current = new StringBuilder();

  /** Decodes {@code input} in pieces, and checks that the decoder releases all of them. */
  static DecodedStream decode(byte[] input, IntSupplier pieceLengths) {
    DecodedStream stream = new DecodedStream();
    RequestDecoder decoder = new RequestDecoder(stream);
    List<ByteBuf> pieces = new ArrayList<>();
    for (int offset = 0, length; offset < input.length; offset += length) {
      length = Math.min(pieceLengths.getAsInt(), input.length - offset);
      pieces.add(Unpooled.copiedBuffer(input, offset, length));
      decoder.addInput(pieces.getLast());
      for (boolean hasProgressed = true; hasProgressed; ) {
        hasProgressed = decoder.decodeNext();
      }
    }
    decoder.discardInput();
    assertThat(pieces).allMatch(piece -> piece.refCnt() == 0);
    return stream;
  }

  static DecodedStream decodeWithNetty(byte[] input) {
    DecodedStream stream = new DecodedStream();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new HttpRequestDecoder(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(RequestDecoder.MAX_HEADER_BYTES)
                    .setMaxHeaderSize(RequestDecoder.MAX_HEADER_BYTES)));
    channel.writeInbound(Unpooled.copiedBuffer(input));
    for (HttpObject message; (message = channel.readInbound()) != null; ) {
      stream.addMessage(message);
      ReferenceCountUtil.release(message);
    }
    channel.finishAndReleaseAll();
    return stream;
  }

  private void addMessage(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      rejection = "any";
    } else if (message instanceof HttpRequest head) {
      current.append(
          List.of(
              head.method(),
              head.uri(),
              head.protocolVersion().minorVersion() == 1,
              HttpUtil.isKeepAlive(head)));

      head.headers().forEach(header -> addHeader(header.getKey(), header.getValue()));
    } else if (message instanceof HttpContent content) {
      onContent(content.content().retain(), content instanceof LastHttpContent);
    }
  }

  @Override
  public void onHead(RequestHead head, long bodyLength) {
    current.append(List.of(head.method(), head.uri(), head.isHttp11(), head.isKeepAlive()));
    for (int index = 0; index < head.headers().size(); index++) {
      addHeader(head.headers().getName(index), head.headers().getValue(index));
    }
    if (bodyLength == 0) {
      onContent(Unpooled.EMPTY_BUFFER, true);
    }
  }

  private void addHeader(CharSequence name, String value) {
    current.append(name).append(": ").append(value).append('\n');
  }

  @Override
  public void onContent(ByteBuf content, boolean isLast) {
    current.append(content.toString(ISO_8859_1));
    content.release();
    if (isLast) {
      requests.add(current.toString());
      current.setLength(0);
    }
  }

  @Override
  public void onMalformedHead(S3Exception error) {
    rejection = error.getError().getCode();
  }

  @Override
  public void onMalformedBody() {
    rejection = "IncompleteBody";
  }
}
