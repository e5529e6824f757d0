package dev.tessera.disk;

import org.jspecify.annotations.Nullable;

/**
 * Read access to an ordered map of byte strings. Keys compare as unsigned bytes. Calls may block.
 */
public interface KeyValueView {
  byte @Nullable [] get(byte[] key);

  /** Opens a cursor at the first key in [{@code start}, {@code end}). */
  Cursor openCursor(byte[] start, byte[] end);

  /** A forward iterator, used by one thread. */
  interface Cursor extends AutoCloseable {
    /** Returns whether the cursor is on a row. Throws on a storage error. */
    boolean isValid();

    byte[] getKey();

    byte[] getValue();

    void next();

    /** Moves to the first key at or after {@code key}. */
    void seek(byte[] key);

    @Override
    void close();
  }
}
