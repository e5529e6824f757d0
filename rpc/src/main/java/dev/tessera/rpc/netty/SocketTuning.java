package dev.tessera.rpc.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linux socket options that Netty does not name (journal/photo-downloads.md). */
final class SocketTuning {
  private static final Logger LOG = LoggerFactory.getLogger(SocketTuning.class);
  private static final int SOL_SOCKET = 1;
  private static final int IPPROTO_TCP = 6;

  /** Every kernel has this algorithm, and lets any user select it. */
  private static final byte[] RENO = "reno".getBytes(US_ASCII);

  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, RENO.length);
  private static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

  private static final IntegerUnixChannelOption TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /** The kernel adds the measured round trip. Its default is 200 ms. */
  private static final int MIN_RETRANSMISSION_TIMEOUT_MICROS = 20_000;

  /** The kernel delays an ACK by less than the minimum timeout, and otherwise by 40 ms. */
  private static final int BATCHING_RETRANSMISSION_TIMEOUT_MICROS = 45_000;

  private SocketTuning() {}

  /**
   * Shortens the delay that a lost packet causes. Needs Linux 6.15 (journal/failure-detector.md).
   */
  static void shortenRetransmissionTimeout(Channel channel) {
    trySetOption(channel, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_MICROS);
  }

  /**
   * While a client flushes on a timer, lets an ACK wait for its next packet, which also reveals a
   * loss. Both ends must do this, or the one with the shorter timeout would retransmit too early.
   */
  static void setBatching(Channel channel, boolean isBatching) {
    trySetOption(
        channel,
        TCP_RTO_MIN_US,
        isBatching ? BATCHING_RETRANSMISSION_TIMEOUT_MICROS : MIN_RETRANSMISSION_TIMEOUT_MICROS);
  }

  /** For loopback, which has no congestion: BBR would start a timer for each 64 KiB. */
  static void disablePacing(Channel channel) {
    trySetOption(channel, TCP_CONGESTION, ByteBuffer.wrap(RENO));
  }

  private static <T> void trySetOption(Channel channel, ChannelOption<T> option, T value) {
    try {
      channel.config().setOption(option, value);
    } catch (ChannelException failure) {
      LOG.debug("Cannot set option={} on {}", option, channel, failure);
    }
  }

  /** Makes the socket readable only once it holds {@code byteCount} bytes, or has been closed. */
  static void setLowWatermark(Channel channel, int byteCount) {
    channel.config().setOption(SO_RCVLOWAT, byteCount);
  }
}
