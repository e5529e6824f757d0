package dev.tessera.s3.server;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Linux's {@code tcp_info} of a connection. Netty's {@code EpollTcpInfo} lacks the byte counts. */
record TcpInfo(ByteBuffer fields) {
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int LENGTH = 152;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TESSERA_TCP_INFO", 6, 11, LENGTH);

  /** Returns null unless the open {@code channel} uses the epoll transport. */
  static @Nullable TcpInfo read(Channel channel) {
    ByteBuffer fields = channel.config().getOption(OPTION);
    return fields == null ? null : new TcpInfo(fields.order(ByteOrder.nativeOrder()));
  }

  long getAcknowledgedBytes() {
    return fields.getLong(BYTES_ACKED_OFFSET);
  }

  long getReceivedBytes() {
    return fields.getLong(BYTES_RECEIVED_OFFSET);
  }
}
