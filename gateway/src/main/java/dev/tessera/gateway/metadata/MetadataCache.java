package dev.tessera.gateway.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Objects, 404s and LIST pages, shared by the event loops of a gateway. Nothing invalidates an
 * entry: each use is validated by the witness.
 */
public final class MetadataCache {
  /** Heap bytes, besides the variable-length fields. */
  private static final int ENTRY_OVERHEAD_BYTES = 240;

  private final Cache<Query, CacheEntry> entries;
  private final Counter hits;
  private final Counter misses;

  public MetadataCache(long maxBytes, MeterRegistry metrics) {
    this.entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher(MetadataCache::estimateEntryBytes)
            .executor(Runnable::run)
            .build();
    this.hits = metrics.counter("tessera.cache.hits");
    this.misses = metrics.counter("tessera.cache.misses");
  }

  /** Returns the entry of {@code query}, if it was read from {@code groupId}. */
  @Nullable CacheEntry findEntry(Query query, int groupId) {
    CacheEntry entry = entries.getIfPresent(query);
    return entry != null && entry.getGroupId() == groupId ? entry : null;
  }

  void putEntry(Query query, CacheEntry entry) {
    if (isCacheable(entry.getResult())) {
      entries.put(query, entry);
    }
  }

  void countRead(boolean hit) {
    (hit ? hits : misses).increment();
  }

  static boolean isCacheable(QueryResult result) {
    return result instanceof QueryResult.FoundObject
        || result instanceof QueryResult.Absent
        || result instanceof QueryResult.ObjectSegment;
  }

  private static int estimateEntryBytes(Query query, CacheEntry entry) {
    return ENTRY_OVERHEAD_BYTES
        + query.getStart().bytes().length
        + switch (entry.getResult()) {
          case QueryResult.FoundObject found -> found.encodedObject().length;
          case QueryResult.ObjectSegment segment ->
              ENTRY_OVERHEAD_BYTES + segment.encodedPage().length;
          default -> 0;
        };
  }
}
