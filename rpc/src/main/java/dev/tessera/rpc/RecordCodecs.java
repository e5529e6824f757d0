package dev.tessera.rpc;

import io.netty.buffer.ByteBuf;

/** Derives codecs from record declarations. */
final class RecordCodecs {
  private RecordCodecs() {}

  static <T> Codec<T> getCodec(Class<T> type) {
    return new Codec<>() {
      @Override
      public void write(T value, ByteBuf output) {
        throw new UnsupportedOperationException("No codec for type=" + type);
      }

      @Override
      public T read(ByteBuf input) {
        throw new UnsupportedOperationException("No codec for type=" + type);
      }
    };
  }
}
