package dev.tessera.coordinator.client;

import java.util.Optional;

/**
 * Durable storage for one record. Methods block, and throw {@link java.io.UncheckedIOException}.
 */
public interface RecordStore<T> {
  /** Returns the record, or nothing if none was ever written. */
  Optional<T> read();

  /** Replaces the record. A crash leaves either the old or the new one. */
  void write(T value);
}
