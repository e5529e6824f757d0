package dev.tessera.s3.server;

import io.netty.channel.Channel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the kernel collect the packets of a slow upload, because each of them would otherwise wake
 * the event loop for one read (journal/cellular-uploads.md). The watermark never exceeds the bytes
 * that the client must still send, so the end of a body is read at once.
 */
final class ReceiveWatermark {
  static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", /* level= */ 1, /* optname= */ 18);

  /** About 17 packets, and well within a connection's first receive window. */
  static final int MAX_BYTES = 24 << 10;

  /** A shorter remainder saves too few reads to pay for two system calls and a timer. */
  static final int MIN_BYTES = 12 << 10;

  /** The TLS handler may already hold this much of a record that it cannot decrypt yet. */
  static final int MAX_TLS_RECORD_BYTES = 17 << 10;

  /** Fewer bytes are read after this time, so that the slowest clients still show progress. */
  static final long MAX_DELAY_MILLIS = 1_000;

  private final Channel channel;
  private int byteCount = 1;
  private @Nullable Future<?> expiry;

  ReceiveWatermark(Channel channel) {
    this.channel = channel;
  }

  /**
   * Call it after each read.
   *
   * @param missingByteCount a lower bound on the bytes of the request that the socket has not
   *     delivered yet
   */
  void adjustTo(long missingByteCount) {
    setByteCount(missingByteCount < MIN_BYTES ? 1 : (int) Math.min(missingByteCount, MAX_BYTES));
  }

  private void setByteCount(int newByteCount) {
    if (newByteCount == byteCount || !channel.isActive()) {
      return;
    }
    byteCount = newByteCount;
    channel.config().setOption(SO_RCVLOWAT, newByteCount);
    if (expiry == null) {
      expiry =
          channel
              .eventLoop()
              .schedule(() -> setByteCount(1), MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } else if (newByteCount == 1) {
      expiry.cancel(false);
      expiry = null;
    }
  }
}
