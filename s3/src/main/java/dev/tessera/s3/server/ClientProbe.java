package dev.tessera.s3.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tessera.s3.RequestHead;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a client's socket was open at a certain time. An established connection does not:
 * after packet loss, a closed socket retransmits its request a round trip before its FIN.
 *
 * <p>A closed socket responds to data with a reset, so acknowledged data is a proof. That is the
 * handshake, the previous response, or a <em>probe</em>: bytes that {@link ProbeMethod} selects.
 */
final class ClientProbe {
  /** A receiver delays the ACK of one small segment by 40 ms or more, but not that of two. */
  private static final int SEGMENTS_PER_PROBE = 2;

  private static final int SHORT_PREFIX_LENGTH = 2;
  private static final int LONG_PREFIX_LENGTH = 7;

  private static final long PROBE_TIMEOUT_MILLIS = 4_000;
  private static final long MAX_POLL_PERIOD_MILLIS = 16;

  /** The kernel's times have the resolution of its tick, and are rounded to milliseconds. */
  private static final long MAX_KERNEL_TICK_MILLIS = 11;

  // Netty's EpollTcpInfo ends before tcpi_notsent_bytes.
  private static final int STATE_OFFSET = 0;
  private static final int UNACKED_OFFSET = 24;
  private static final int LAST_DATA_SENT_OFFSET = 44;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int MIN_RTT_OFFSET = 148;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("RAW_TCP_INFO", 6, 11, MIN_RTT_OFFSET + Integer.BYTES);
  private static final int TCP_ESTABLISHED = 1;

  private static final CompletableFuture<Boolean> FAILED_PROBE = completedFuture(false);

  private final Channel channel;
  private final @Nullable TlsInput tlsInput;
  private long proofNanos;
  private long lastSendNanos;
  private int sentPrefixLength;
  private boolean hasSentInterimResponse;
  private boolean isLwpConnection;
  private CompletableFuture<Boolean> lastProbe = FAILED_PROBE;
  private @Nullable ResetOnClose resetOnClose;

  /** Nothing has been sent or read on {@code channel}, whose pipeline has any TLS handler. */
  ClientProbe(Channel channel) {
    this.channel = channel;
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    tlsInput = tls == null ? null : new TlsInput(tls);
    if (tlsInput != null) {
      channel.pipeline().addFirst(tlsInput);
    }
    proofNanos = findHandshakeNanos();
    lastSendNanos = proofNanos;
  }

  /** Call it for each request of the connection, in their order. */
  void recordRequest(RequestHead request) {
    isLwpConnection |= LwpRequests.startsLwpConnection(request.headers());
  }

  ProbeMethod selectMethod(RequestHead request) {
    return ProbeMethod.selectMethod(request.method(), request.headers(), isLwpConnection);
  }

  /** Returns the part of a response's {@code head} that no probe has sent. The caller sends it. */
  ByteBuf beginResponse(ByteBuf head) {
    lastSendNanos = System.nanoTime();
    head.skipBytes(sentPrefixLength);
    sentPrefixLength = 0;
    return head;
  }

  /** Allows an orderly close again, because the whole response has been written. */
  void finishResponse() {
    if (resetOnClose != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, -1);
      channel.pipeline().remove(resetOnClose);
      resetOnClose = null;
    }
  }

  /** Returns whether the response must close the connection, before which nginx withholds it. */
  boolean hasSentInterimResponse() {
    return hasSentInterimResponse;
  }

  /** See {@link Exchange#pollProofNanos}. */
  long pollProofNanos() {
    if (!channel.isActive() || (tlsInput != null && tlsInput.isClosed())) {
      return Exchange.DISCONNECTED;
    }
    // The kernel knows of a FIN or a reset behind any unread bytes.
    ByteBuffer info = readTcpInfo();
    if (info != null && info.get(STATE_OFFSET) != TCP_ESTABLISHED) {
      return Exchange.DISCONNECTED;
    }
    if (info == null
        || (info.getInt(UNACKED_OFFSET) == 0
            && info.getInt(NOTSENT_BYTES_OFFSET) == 0
            && (tlsInput == null || tlsInput.hasProcessed(info.getLong(BYTES_RECEIVED_OFFSET))))) {
      proofNanos = lastSendNanos;
    }
    return proofNanos;
  }

  /** See {@link Exchange#probeClient}. */
  CompletableFuture<Boolean> sendProbe(ProbeMethod method) {
    if (!lastProbe.isDone()) {
      return lastProbe;
    }
    if (!canSendProbe(method) || !channel.isActive()) {
      return FAILED_PROBE;
    }
    lastSendNanos = System.nanoTime();
    if (method == ProbeMethod.INTERIM_RESPONSE) {
      hasSentInterimResponse = true;
      channel.writeAndFlush(ResponseEncoder.encodeContinue());
    } else {
      sendPrefixBytes(
          method == ProbeMethod.STATUS_LINE_PREFIX ? SEGMENTS_PER_PROBE : 1,
          method == ProbeMethod.LONG_PREFIX && sentPrefixLength == 0 ? LONG_PREFIX_LENGTH : 1);
    }
    lastProbe = new CompletableFuture<>();
    awaitAcknowledgement(lastProbe, 1);
    return lastProbe;
  }

  boolean canSendProbe(ProbeMethod method) {
    return switch (method) {
      case STATUS_LINE_PREFIX, LONG_PREFIX ->
          sentPrefixLength < ResponseEncoder.COMMON_PREFIX.length();
      case INTERIM_RESPONSE -> !hasSentInterimResponse; // LWP takes a second one as final.
      case SHORT_PREFIX -> sentPrefixLength < SHORT_PREFIX_LENGTH;
      case NONE -> false;
    };
  }

  /** Ends a pending probe, because its request has ended. */
  void cancelProbe() {
    lastProbe.complete(false);
  }

  private void sendPrefixBytes(int segmentCount, int segmentLength) {
    if (resetOnClose == null) {
      // The kernel then sends a reset instead of a FIN, also if this process is killed.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      resetOnClose = new ResetOnClose();
      channel.pipeline().addLast(resetOnClose);
    }
    String prefix = ResponseEncoder.COMMON_PREFIX;
    int end = Math.min(sentPrefixLength + segmentCount * segmentLength, prefix.length());
    while (sentPrefixLength < end) {
      String segment = prefix.substring(sentPrefixLength, sentPrefixLength + segmentLength);
      sentPrefixLength += segmentLength;
      channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), segment));
    }
  }

  /** The kernel has no event for an ACK. */
  private void awaitAcknowledgement(CompletableFuture<Boolean> probe, long periodMillis) {
    if (probe.isDone()) {
      return;
    }
    long currentProofNanos = pollProofNanos();
    if (currentProofNanos != lastSendNanos
        && currentProofNanos != Exchange.DISCONNECTED
        && System.nanoTime() - lastSendNanos < MILLISECONDS.toNanos(PROBE_TIMEOUT_MILLIS)) {
      channel
          .eventLoop()
          .schedule(
              () -> awaitAcknowledgement(probe, Math.min(periodMillis + 1, MAX_POLL_PERIOD_MILLIS)),
              periodMillis,
              MILLISECONDS);
    } else {
      probe.complete(currentProofNanos == lastSendNanos);
    }
  }

  /**
   * Returns a time before the SYN-ACK was sent, without which the client sends no request. The
   * kernel's time of the last sent data starts at the handshake's final ACK, and its only round
   * trip sample is that of the SYN-ACK.
   */
  private long findHandshakeNanos() {
    long nowNanos = System.nanoTime();
    ByteBuffer info = readTcpInfo();
    if (info == null) {
      return nowNanos;
    }
    int roundTripMicros = info.getInt(MIN_RTT_OFFSET);
    return info.getInt(TOTAL_RETRANS_OFFSET) != 0 || roundTripMicros <= 0
        ? Exchange.NO_PROOF
        : nowNanos
            - MILLISECONDS.toNanos(info.getInt(LAST_DATA_SENT_OFFSET) + MAX_KERNEL_TICK_MILLIS)
            - MICROSECONDS.toNanos(roundTripMicros);
  }

  /** Only the epoll transport has this option. */
  private @Nullable ByteBuffer readTcpInfo() {
    ByteBuffer info = channel.config().getOption(TCP_INFO);
    return info == null ? null : info.order(ByteOrder.nativeOrder());
  }

  /** Bypasses the TLS handler, whose {@code close_notify} would be an orderly end. */
  private static final class ResetOnClose extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      context.pipeline().firstContext().close(promise);
    }
  }
}
