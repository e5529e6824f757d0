package dev.tessera.disk;

import java.util.function.Supplier;

/**
 * The rows of one replica. Keys that start with a zero byte are reserved for the store. Only the
 * state machine's thread calls the inherited read methods and {@link #write}, except that other
 * threads may call {@link #get} between two writes.
 */
public interface KeyValueStore extends KeyValueView {
  /**
   * Opens a consistent view. Callable from any thread.
   *
   * @throws RpcException {@code UNAVAILABLE} while the store is closed or being replaced
   */
  Snapshot openSnapshot();

  /**
   * Moves {@code value} out of memory, for a write whose values may not fit. The result reads it,
   * until the end of the next {@link #write}. Only the state machine's thread calls either.
   */
  Supplier<byte[]> spillValue(byte[] value);

  /**
   * Applies {@code changes} and records {@code logIndex} as applied, atomically. The caller must
   * not modify them afterwards.
   */
  void write(WriteSet changes, long logIndex);

  /**
   * Returns the approximate bytes stored in [{@code start}, {@code end}). Callable from any thread.
   */
  long estimateSize(byte[] start, byte[] end);

  /** A view that later writes do not change. Close it promptly, on the thread that opened it. */
  interface Snapshot extends KeyValueView, AutoCloseable {
    @Override
    void close();
  }
}
