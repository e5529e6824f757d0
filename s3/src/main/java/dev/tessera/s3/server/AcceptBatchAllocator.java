package dev.tessera.s3.server;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listening channel accept its whole backlog in each pass of the event loop.
 *
 * <p>Netty's epoll transport otherwise accepts one connection per pass, whatever its message limit:
 * it continues only if the "bytes read", here a file descriptor, equal the 1 that it attempted. A
 * busy loop then leaves new clients in the backlog until they time out.
 */
final class AcceptBatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private final int maxAcceptCount;

  AcceptBatchAllocator(int maxAcceptCount) {
    this.maxAcceptCount = maxAcceptCount;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int acceptCount;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        acceptCount = 0;
      }

      @Override
      public int guess() {
        return 0; // An accept needs no buffer.
      }

      // The transport itself stops when the backlog is empty.
      @Override
      public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
        return ++acceptCount < maxAcceptCount;
      }
    };
  }
}
