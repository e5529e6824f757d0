package dev.tessera.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A response that carries its own checksums, which the receiver must verify: the transport does
 * not. The receiver gets all of it in {@code bytes}.
 *
 * @param file follows {@code bytes}. Without TLS, the kernel sends it without a copy, on the event
 *     loop, so it should be in the page cache.
 */
public record RawPayload(ByteBuf bytes, @Nullable FileRange file) {
  public static final RawPayload EMPTY = new RawPayload(Unpooled.EMPTY_BUFFER, null);

  public static final Codec<RawPayload> CODEC =
      new Codec<>() {
        @Override
        public void write(RawPayload value, ByteBuf output) {
          output.writeBytes(value.bytes, value.bytes.readerIndex(), value.bytes.readableBytes());
          if (value.file != null) {
            value.file.copyTo(output);
          }
        }

        @Override
        public RawPayload read(ByteBuf input) {
          return new RawPayload(input.readRetainedSlice(input.readableBytes()), null);
        }

        @Override
        public void forEachBuffer(RawPayload value, Consumer<ByteBuf> action) {
          action.accept(value.bytes);
        }

        @Override
        public void release(RawPayload value) {
          value.bytes.release();
          if (value.file != null) {
            value.file.release();
          }
        }
      };
}
