package dev.tessera.loadtest.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * Direct memory that all connections of one event loop share, so that it stays in the CPU caches.
 */
final class ReusableBuffer {
  static final int CAPACITY_BYTES = 256 << 10;

  /**
   * The collector moves the wrappers of different threads into the same cache lines, and each use
   * writes to the wrapper. A new wrapper is in the thread's own allocation buffer.
   */
  private static final int USES_PER_WRAPPER = 256;

  private final ByteBuffer memory = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  private ByteBuf wrapper = Unpooled.wrappedBuffer(memory);
  private int useCount;

  /**
   * Returns an empty buffer of at least {@code length} bytes, which the caller must release. It
   * comes from {@code allocator} if the shared memory is too small or has not been released.
   */
  ByteBuf acquireBuffer(ByteBufAllocator allocator, int length) {
    if (length > CAPACITY_BYTES || wrapper.refCnt() > 1) {
      return allocator.ioBuffer(length);
    }
    if (++useCount % USES_PER_WRAPPER == 0) {
      wrapper = Unpooled.wrappedBuffer(memory);
    }
    return wrapper.clear().retain();
  }
}
