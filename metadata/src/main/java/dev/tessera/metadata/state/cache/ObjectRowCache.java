package dev.tessera.metadata.state.cache;

import dev.tessera.cache.RingCache;
import java.lang.foreign.Arena;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The object rows, bucket rows and listings that a node's replicas wrote or read last. A lookup
 * here costs a tenth of one in the store, and never waits for the disk.
 */
public final class ObjectRowCache {
  private static final int BYTES_PER_INDEX_SLOT = 192;

  private final RingCache entries;
  private final AtomicLong nextGenerationId = new AtomicLong();

  public ObjectRowCache(long capacityBytes, Arena arena) {
    entries = new RingCache(capacityBytes, BYTES_PER_INDEX_SLOT, arena);
  }

  /** Starts an empty generation for a store that is at {@code version}. */
  public CacheGeneration startGeneration(long version) {
    return new CacheGeneration(entries, nextGenerationId.getAndIncrement(), version);
  }

  /** Starts a generation with the objects and pages of {@code closed}, and no rows of buckets. */
  public CacheGeneration continueObjects(CacheGeneration closed, long version) {
    return new CacheGeneration(closed, nextGenerationId.getAndIncrement(), version);
  }
}
