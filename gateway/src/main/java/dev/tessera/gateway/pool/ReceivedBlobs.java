package dev.tessera.gateway.pool;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Caches the blobs that owners have sent, and remembers the last one of each key, so that an owner
 * sends no bytes while the object is unchanged. A collision costs only those bytes. Thread-safe.
 */
public final class ReceivedBlobs {
  private static final int CACHE_BYTES_PER_SLOT = 4 << 10;

  /** A slot and its reference take 36 bytes of heap. */
  private static final int MAX_SLOT_COUNT = 1 << 19;

  private final BlobCache cache;
  private final AtomicReferenceArray<@Nullable BlobRef> slots;

  /** {@code cache} has a capacity of {@code cacheBytes}, and is read by the blob clients. */
  public ReceivedBlobs(BlobCache cache, long cacheBytes) {
    this.cache = cache;
    this.slots =
        new AtomicReferenceArray<>(
            Math.clamp(cacheBytes / CACHE_BYTES_PER_SLOT, 1, MAX_SLOT_COUNT));
  }

  /** Returns {@code request} without the blob that is cached for the key of {@code query}. */
  ContentRequest excludeCachedBlob(Query query, ContentRequest request) {
    BlobRef blob = slots.get(computeIndex(query));
    return blob != null && cache.isProbablyPresent(blob) ? request.withKnownBlob(blob) : request;
  }

  void putBlob(Query query, BlobRef blob, byte[] data) {
    if (data.length != blob.length()) {
      throw new IllegalStateException("An owner sent length=" + data.length + " for " + blob);
    }
    if (!cache.isProbablyPresent(blob)) {
      cache.put(blob, ByteBuffer.wrap(data));
    }
    slots.setRelease(computeIndex(query), blob);
  }

  private int computeIndex(Query query) {
    return query.getPrimaryHash() % slots.length();
  }
}
