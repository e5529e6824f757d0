package dev.tessera.s3.server;

import dev.tessera.s3.Timestamps;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.util.AsciiString;
import java.security.SecureRandom;
import java.util.HexFormat;

/** What the connections of one event loop share. */
final class LoopState {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  final RequestHandler handler;
  final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private long nextRequestId = new SecureRandom().nextLong();
  private long dateSeconds;
  private AsciiString date = AsciiString.EMPTY_STRING;

  LoopState(RequestHandler handler) {
    this.handler = handler;
  }

  String createRequestId() {
    return HEX.toHexDigits(nextRequestId++);
  }

  /** Returns the value of the {@code Date} header. */
  AsciiString getDate() {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis / 1000 != dateSeconds) {
      dateSeconds = nowMillis / 1000;
      date = Timestamps.formatHttp(nowMillis);
    }
    return date;
  }
}
