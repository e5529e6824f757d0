package dev.tessera.s3;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A cache for one thread that evicts its least recently used entry. */
public final class LruMap<K, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final int maxEntryCount;

  public LruMap(int maxEntryCount) {
    this.maxEntryCount = maxEntryCount;
  }

  public @Nullable V get(K key) {
    return entries.get(key);
  }

  public void put(K key, V value) {
    entries.put(key, value);
    if (entries.size() > maxEntryCount) {
      entries.pollFirstEntry();
    }
  }
}
