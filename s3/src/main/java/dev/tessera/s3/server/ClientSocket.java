package dev.tessera.s3.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;

/**
 * What the kernel knows about a connection's client: whether it has closed its side, and when its
 * last bytes arrived. This class sends no data. Times are those of {@link System#nanoTime}.
 */
final class ClientSocket {
  private final Channel channel;

  /** Or the time of the handshake. */
  private long lastResponseNanos;

  private boolean hasSentResponse;

  // From the last poll.
  private long roundTripNanos;
  private long roundTripVariationNanos;
  private boolean hasRetransmitted;

  ClientSocket(Channel channel) {
    this.channel = channel;
    // The connection may have waited in the accept queue of a paused process.
    TcpInfo info = TcpInfo.read(channel);
    lastResponseNanos =
        System.nanoTime() - (info == null ? 0 : MILLISECONDS.toNanos(info.getMillisSinceSend()));
  }

  void recordResponse() {
    lastResponseNanos = System.nanoTime();
    hasSentResponse = true;
  }

  /** See {@link Exchange#pollArrivalNanos}. */
  long pollArrivalNanos() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (!channel.isActive() || (tls != null && tls.engine().isInboundDone())) {
      return Exchange.DISCONNECTED;
    }
    // The kernel knows of a FIN or a reset behind any unread bytes.
    TcpInfo info = TcpInfo.read(channel);
    long nowNanos = System.nanoTime();
    if (info == null) {
      return nowNanos;
    } else if (!info.isEstablished()) {
      return Exchange.DISCONNECTED;
    }
    roundTripNanos = MICROSECONDS.toNanos(info.getRoundTripMicros());
    roundTripVariationNanos = MICROSECONDS.toNanos(info.getRoundTripVariationMicros());
    hasRetransmitted = info.getRetransmissionCount() != 0;
    long arrivalNanos =
        nowNanos - MILLISECONDS.toNanos(info.getMillisSinceData()) + KernelTick.NANOS;
    // A pipelined write must follow the one before it.
    return hasSentResponse ? Math.max(arrivalNanos, lastResponseNanos) : arrivalNanos;
  }

  /** See {@link Exchange#getEarliestSendNanos}. */
  long getEarliestSendNanos() {
    if (hasSentResponse) {
      return lastResponseNanos;
    }
    // The only round trip so far is the handshake's, which a delayed request may have completed.
    return hasRetransmitted ? Exchange.UNKNOWN_TIME : lastResponseNanos - roundTripNanos;
  }

  /** See {@link Exchange#solicitFin}. */
  long solicitFin() {
    if (channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
    }
    return roundTripNanos + 2 * roundTripVariationNanos;
  }
}
