package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.WriteSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the new values of one batch, and spills those that do not fit its share of the heap. A
 * batch without a read limit can rewrite thousands of rows of 6 MB, and every replica must apply
 * all of it.
 */
public final class ValueBuffer {
  private static final int MAX_HEAP_BYTES = 16 << 20;

  /** A value, of which {@code heapBytes} count against the limit. */
  public record Value(Supplier<byte[]> reader, int heapBytes, boolean isSpilled) {
    public byte[] readBytes() {
      return reader.get();
    }

    public void saveTo(WriteSet changes, byte[] row) {
      if (isSpilled) {
        changes.putSpilled(row, reader);
      } else {
        changes.put(row, readBytes());
      }
    }
  }

  /** For a reader, which changes no row. */
  public static ValueBuffer createWithoutSpilling() {
    return new ValueBuffer(bytes -> () -> bytes);
  }

  private final Function<byte[], Supplier<byte[]>> spillValue;
  private long heapBytes;

  /** {@code spillValue} is {@link KeyValueStore#spillValue}. */
  public ValueBuffer(Function<byte[], Supplier<byte[]>> spillValue) {
    this.spillValue = spillValue;
  }

  public Value addValue(byte[] bytes) {
    if (heapBytes + bytes.length > MAX_HEAP_BYTES) {
      return new Value(spillValue.apply(bytes), 0, true);
    }
    heapBytes += bytes.length;
    return new Value(() -> bytes, bytes.length, false);
  }

  public void releaseValue(@Nullable Value value) {
    heapBytes -= value == null ? 0 : value.heapBytes();
  }
}
