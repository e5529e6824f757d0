package dev.tessera.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/**
 * Converts values of one type to and from bytes. Implementations are thread-safe.
 *
 * <p>A value may contain {@link ByteBuf} components. {@link #write} copies them, or retains them if
 * its output is a composite, and neither consumes nor releases them. {@link #read} returns retained
 * slices of its input, which the receiver of the value must release.
 */
public interface Codec<T> {
  void write(T value, ByteBuf output);

  /** Reads one value, or throws {@link MalformedMessageException}. */
  T read(ByteBuf input);

  /** Calls {@code action} for each {@link ByteBuf} in {@code value}. */
  default void forEachBuffer(T value, Consumer<ByteBuf> action) {}

  /** Releases each {@link ByteBuf} in {@code value} once. */
  default void release(T value) {
    forEachBuffer(value, ByteBuf::release);
  }

  /** Returns the codec that {@link RecordCodecs} derives for a record or sealed interface. */
  static <T> Codec<T> of(Class<T> type) {
    return RecordCodecs.getCodec(type);
  }

  /** Decodes only the first component of {@code encodedRecord}, with that component's codec. */
  static <C> C readFirstComponent(Codec<C> componentCodec, byte[] encodedRecord) {
    return componentCodec.read(skipComponentCount(encodedRecord));
  }

  /**
   * Returns the components of {@code encodedRecord}, for a caller that decodes only the first ones.
   * Of those after the first, only a nested record is certain to be present.
   */
  static ByteBuf skipComponentCount(byte[] encodedRecord) {
    ByteBuf input = Unpooled.wrappedBuffer(encodedRecord);
    return Primitives.readUnsigned(input) == 0 ? RecordEncoding.createZeros() : input;
  }

  default byte[] encode(T value) {
    ByteBuf output = ByteBufAllocator.DEFAULT.heapBuffer();
    try {
      write(value, output);
      return ByteBufUtil.getBytes(output);
    } finally {
      output.release();
    }
  }

  default T decode(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }
}
