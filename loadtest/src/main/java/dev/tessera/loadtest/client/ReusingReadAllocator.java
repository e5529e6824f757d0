package dev.tessera.loadtest.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Lets all connections of one event loop read into the same buffer, which stays in the CPU caches.
 * A connection that keeps a partial line keeps the buffer, and the others get a new one.
 */
final class ReusingReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BUFFER_BYTES = 256 << 10;

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BUFFER_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        if (buffer.capacity() != BUFFER_BYTES || buffer.refCnt() > 1) {
          buffer.release();
          buffer = allocator.ioBuffer(BUFFER_BYTES);
        }
        return buffer.clear().retain();
      }
    };
  }
}
