package dev.tessera.s3.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Precedes the TLS handler, and shows whether the client may have closed its side. A client can
 * send {@code close_notify} and keep its socket open, whose kernel then still acknowledges data.
 */
final class TlsInput extends ChannelInboundHandlerAdapter {
  private final SslHandler tls;
  private long processedBytes;

  TlsInput(SslHandler tls) {
    this.tls = tls;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int length = ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    processedBytes += length;
  }

  /** Returns whether a {@code close_notify} has been decrypted. */
  boolean isClosed() {
    return tls.engine().isInboundDone();
  }

  /** Returns whether none of the socket's {@code receivedBytes} can hide a {@code close_notify}. */
  boolean hasProcessed(long receivedBytes) {
    return processedBytes >= receivedBytes;
  }
}
