package dev.tessera.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads into the buffer that {@code targets} supplies, or into a new one if that is null. */
final class TargetedReadAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 512;
  private static final int INITIAL_READ_BYTES = 4096;

  private final Supplier<@Nullable ByteBuf> targets;

  TargetedReadAllocator(int maxReadBytes, Supplier<@Nullable ByteBuf> targets) {
    super(MIN_READ_BYTES, INITIAL_READ_BYTES, maxReadBytes);
    this.targets = targets;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new TargetedHandle((ExtendedHandle) super.newHandle());
  }

  private final class TargetedHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptive;

    TargetedHandle(ExtendedHandle adaptive) {
      super(adaptive);
      this.adaptive = adaptive;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      ByteBuf target = targets.get();
      return target == null ? adaptive.allocate(allocator) : target;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return adaptive.continueReading(mayHaveMoreData);
    }
  }
}
