package dev.tessera.s3.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Proves that a client's socket was open at a certain time. An established connection does not:
 * after packet loss, a closed socket retransmits its request a round trip before its FIN.
 *
 * <p>A closed socket responds to data with a reset, so acknowledged data is a proof. That is the
 * previous response, or a <em>probe</em>: the next bytes of the prefix that all responses share.
 */
final class ClientProbe {
  /** A receiver delays the ACK of one small segment by 40 ms or more, but not that of two. */
  private static final int SEGMENTS_PER_PROBE = 2;

  private static final long PROBE_TIMEOUT_MILLIS = 4_000;
  private static final long MAX_POLL_PERIOD_MILLIS = 16;

  // Netty's EpollTcpInfo ends before tcpi_notsent_bytes.
  private static final int STATE_OFFSET = 0;
  private static final int UNACKED_OFFSET = 24;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("RAW_TCP_INFO", 6, 11, NOTSENT_BYTES_OFFSET + Integer.BYTES);
  private static final int TCP_ESTABLISHED = 1;

  private static final CompletableFuture<Boolean> FAILED_PROBE = completedFuture(false);

  private enum SocketState {
    CLOSED,
    UNACKNOWLEDGED,
    ACKNOWLEDGED
  }

  private final Channel channel;
  private boolean hasSent;
  private long lastSendNanos;
  private int sentPrefixLength;
  private CompletableFuture<Boolean> lastProbe = FAILED_PROBE;

  ClientProbe(Channel channel) {
    this.channel = channel;
  }

  /** Returns the part of a response's {@code head} that no probe has sent. The caller sends it. */
  ByteBuf beginResponse(ByteBuf head) {
    recordSend();
    head.skipBytes(sentPrefixLength);
    sentPrefixLength = 0;
    return head;
  }

  /** See {@link Exchange#pollProofAgeMillis}. */
  long pollProofAgeMillis() {
    SocketState state = pollSocket();
    if (state == SocketState.CLOSED) {
      return -1;
    }
    return hasSent && state == SocketState.ACKNOWLEDGED ? getMillisSinceSend() : Long.MAX_VALUE;
  }

  /** See {@link Exchange#probeClient}. */
  CompletableFuture<Boolean> sendProbe() {
    if (!lastProbe.isDone()) {
      return lastProbe;
    }
    if (sentPrefixLength + SEGMENTS_PER_PROBE > ResponseEncoder.COMMON_PREFIX.length()) {
      return FAILED_PROBE;
    }
    recordSend();
    for (int count = 0; count < SEGMENTS_PER_PROBE; count++) {
      char next = ResponseEncoder.COMMON_PREFIX.charAt(sentPrefixLength++);
      channel.writeAndFlush(channel.alloc().directBuffer(1).writeByte(next));
    }
    lastProbe = new CompletableFuture<>();
    awaitAcknowledgement(lastProbe, 1);
    return lastProbe;
  }

  /** Ends a pending probe, because its request has ended. */
  void cancelProbe() {
    lastProbe.complete(false);
  }

  /** The kernel has no event for an ACK. */
  private void awaitAcknowledgement(CompletableFuture<Boolean> probe, long periodMillis) {
    if (probe.isDone()) {
      return;
    }
    SocketState state = pollSocket();
    if (state == SocketState.UNACKNOWLEDGED && getMillisSinceSend() < PROBE_TIMEOUT_MILLIS) {
      channel
          .eventLoop()
          .schedule(
              () -> awaitAcknowledgement(probe, Math.min(periodMillis + 1, MAX_POLL_PERIOD_MILLIS)),
              periodMillis,
              TimeUnit.MILLISECONDS);
    } else {
      probe.complete(state == SocketState.ACKNOWLEDGED);
    }
  }

  /** Asks the kernel, which knows of a FIN or a reset behind any unread bytes. */
  private SocketState pollSocket() {
    if (!channel.isActive()) {
      return SocketState.CLOSED;
    }
    ByteBuffer info = channel.config().getOption(TCP_INFO);
    if (info == null) {
      return SocketState.ACKNOWLEDGED; // Only the epoll transport has this option.
    }
    info.order(ByteOrder.nativeOrder());
    if (info.get(STATE_OFFSET) != TCP_ESTABLISHED) {
      return SocketState.CLOSED;
    }
    return info.getInt(UNACKED_OFFSET) == 0 && info.getInt(NOTSENT_BYTES_OFFSET) == 0
        ? SocketState.ACKNOWLEDGED
        : SocketState.UNACKNOWLEDGED;
  }

  private void recordSend() {
    hasSent = true;
    lastSendNanos = System.nanoTime();
  }

  private long getMillisSinceSend() {
    return Math.ceilDiv(System.nanoTime() - lastSendNanos, 1_000_000);
  }
}
