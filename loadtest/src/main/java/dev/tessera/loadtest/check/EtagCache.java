package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.Etag;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Saves the MD5 of pending and just replaced versions, which reads of popular keys often see.
 * Lock-free. Entries are primitive, because surviving objects would prolong the collector's pauses.
 */
final class EtagCache {
  private static final int ENTRY_COUNT = 1 << 16;

  /** The two halves of the ETag, and a hash that also covers the key and the version. */
  private static final int WORDS_PER_ENTRY = 3;

  private final AtomicLongArray words = new AtomicLongArray(ENTRY_COUNT * WORDS_PER_ENTRY);

  void put(int key, int version, Etag etag) {
    int offset = getOffset(key, version);
    words.setOpaque(offset, etag.high());
    words.setOpaque(offset + 1, etag.low());
    words.setOpaque(offset + 2, computeEntryHash(key, version, etag));
  }

  /** Returns null if the entry is of another version, or is being replaced. */
  @Nullable Etag get(int key, int version) {
    int offset = getOffset(key, version);
    Etag etag = new Etag(words.getOpaque(offset), words.getOpaque(offset + 1));
    return words.getOpaque(offset + 2) == computeEntryHash(key, version, etag) ? etag : null;
  }

  private static long computeEntryHash(int key, int version, Etag etag) {
    return Content.hash(Content.hash(key, version) ^ etag.high(), ~etag.low());
  }

  private static int getOffset(int key, int version) {
    return Math.floorMod(Content.hash(key, version), ENTRY_COUNT) * WORDS_PER_ENTRY;
  }
}
