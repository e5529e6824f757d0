package dev.tessera.loadtest.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Lets all connections of one event loop read into the same {@link ReusableBuffer}. */
final class ReusingReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private final ReusableBuffer buffer = new ReusableBuffer();

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return ReusableBuffer.CAPACITY_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.acquireBuffer(allocator, ReusableBuffer.CAPACITY_BYTES);
      }
    };
  }
}
