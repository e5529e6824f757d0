package dev.tessera.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Converts values of one type to and from bytes. Implementations are thread-safe. */
public interface Codec<T> {
  void write(T value, ByteBuf output);

  /** Reads one value, or throws {@link MalformedMessageException}. */
  T read(ByteBuf input);

  /** Returns the codec that {@link RecordCodecs} derives for a record or sealed interface. */
  static <T> Codec<T> of(Class<T> type) {
    return RecordCodecs.getCodec(type);
  }

  default byte[] encode(T value) {
    ByteBuf output = Unpooled.buffer(256);
    write(value, output);
    return io.netty.buffer.ByteBufUtil.getBytes(output);
  }

  default T decode(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }
}
