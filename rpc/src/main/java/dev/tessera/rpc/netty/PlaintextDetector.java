package dev.tessera.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Responds to a plaintext client of a TLS server with a TLS alert, from which the client can tell
 * the cause. The TLS handler, which follows this one, would close the connection without a byte.
 */
final class PlaintextDetector extends ChannelInboundHandlerAdapter {
  private static final byte ALERT_TYPE = 21;
  private static final byte HANDSHAKE_TYPE = 22;

  /** The record of a fatal {@code unexpected_message} (RFC 8446, section 6). */
  private static final byte[] ALERT = {ALERT_TYPE, 3, 3, 0, 2, 2, 10};

  /** Returns whether {@code input}, the start of a connection, begins with a TLS record. */
  static boolean isTlsRecord(ByteBuf input) {
    byte type = input.getByte(input.readerIndex());
    return type == ALERT_TYPE || type == HANDSHAKE_TYPE;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isTlsRecord((ByteBuf) message)) {
      context.writeAndFlush(Unpooled.wrappedBuffer(ALERT));
    }
    context.pipeline().remove(this);
    context.fireChannelRead(message);
  }
}
