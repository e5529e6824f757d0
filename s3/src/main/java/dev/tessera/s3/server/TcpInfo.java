package dev.tessera.s3.server;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Linux's {@code tcp_info} of a connection. Netty's {@code EpollTcpInfo} lacks the byte counts. */
record TcpInfo(ByteBuffer fields) {
  private static final int TCP_ESTABLISHED = 1;

  private static final int STATE_OFFSET = 0;
  private static final int LAST_DATA_SENT_OFFSET = 44;
  private static final int LAST_DATA_RECV_OFFSET = 52;
  private static final int RTT_OFFSET = 68;
  private static final int RTTVAR_OFFSET = 72;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int LENGTH = 152;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TESSERA_TCP_INFO", 6, 11, LENGTH);

  /** Returns null unless the open {@code channel} uses the epoll transport. */
  static @Nullable TcpInfo read(Channel channel) {
    ByteBuffer fields = channel.config().getOption(OPTION);
    return fields == null ? null : new TcpInfo(fields.order(ByteOrder.nativeOrder()));
  }

  boolean isEstablished() {
    return fields.get(STATE_OFFSET) == TCP_ESTABLISHED;
  }

  /** Returns the age of the last received data, with an error below one {@link KernelTick}. */
  long getMillisSinceData() {
    return getUnsignedInt(LAST_DATA_RECV_OFFSET);
  }

  /** Returns the age of the last sent data, or else of the handshake. */
  long getMillisSinceSend() {
    return getUnsignedInt(LAST_DATA_SENT_OFFSET);
  }

  long getRoundTripMicros() {
    return getUnsignedInt(RTT_OFFSET);
  }

  long getRoundTripVariationMicros() {
    return getUnsignedInt(RTTVAR_OFFSET);
  }

  long getRetransmissionCount() {
    return getUnsignedInt(TOTAL_RETRANS_OFFSET);
  }

  long getUnsentBytes() {
    return getUnsignedInt(NOTSENT_BYTES_OFFSET);
  }

  long getAcknowledgedBytes() {
    return fields.getLong(BYTES_ACKED_OFFSET);
  }

  long getReceivedBytes() {
    return fields.getLong(BYTES_RECEIVED_OFFSET);
  }

  private long getUnsignedInt(int offset) {
    return Integer.toUnsignedLong(fields.getInt(offset));
  }
}
