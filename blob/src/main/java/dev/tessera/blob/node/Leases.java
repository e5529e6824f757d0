package dev.tessera.blob.node;

import dev.tessera.blob.store.BatchKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.RetainBlobs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * What gateways' transfers still need from this node. Leases are kept in memory, so after a start
 * everything counts as needed until the gateways have had time to renew them. Thread-safe.
 */
public final class Leases {
  private static final int MAX_RETAINED_BATCHES = 1 << 20;
  private static final int MAX_GRACE_BATCHES = 1 << 16;

  private final LongSupplier clockMillis;
  private final long graceMillis;
  private final long graceDeadlineMillis;
  private final Map<BatchKey, Long> batchDeadlines = new ConcurrentHashMap<>();
  private final Map<BatchKey, Long> batchGraceDeadlines = new ConcurrentHashMap<>();
  private final Map<Integer, Long> generationDeadlines = new ConcurrentHashMap<>();
  private final Map<Integer, Long> volumeDeadlines = new ConcurrentHashMap<>();

  public Leases(LongSupplier clockMillis, long graceMillis) {
    this.clockMillis = clockMillis;
    this.graceMillis = graceMillis;
    graceDeadlineMillis = clockMillis.getAsLong() + graceMillis;
  }

  public void renewLeases(RetainBlobs request) {
    long deadlineMillis = clockMillis.getAsLong() + BlobRpc.LEASE_MILLIS;
    if (request.uploadGeneration() != null) {
      generationDeadlines.put(request.uploadGeneration(), deadlineMillis);
    }
    for (BlobRef blob : request.blobs()) {
      if (batchDeadlines.size() < MAX_RETAINED_BATCHES) {
        batchDeadlines.put(BatchKey.of(blob), deadlineMillis);
      } else {
        batchDeadlines.replace(BatchKey.of(blob), deadlineMillis);
      }
    }
  }

  /** Retains all of a volume that this node has joined, until the gateways have learned of that. */
  public void startGracePeriod(int volumeId) {
    volumeDeadlines.put(volumeId, clockMillis.getAsLong() + graceMillis);
  }

  /** Retains {@code blobs}, whose objects may just have been deleted, until a lease can arrive. */
  public void startGracePeriod(List<BlobRef> blobs) {
    long deadlineMillis = clockMillis.getAsLong() + graceMillis;
    for (BlobRef blob : blobs) {
      if (batchGraceDeadlines.size() < MAX_GRACE_BATCHES) {
        batchGraceDeadlines.put(BatchKey.of(blob), deadlineMillis);
      } else {
        volumeDeadlines.put(blob.volumeId(), deadlineMillis);
      }
    }
  }

  public void expireLeases() {
    long nowMillis = clockMillis.getAsLong();
    batchGraceDeadlines.values().removeIf(deadline -> deadline < nowMillis);
    batchDeadlines.values().removeIf(deadline -> deadline < nowMillis);
    generationDeadlines.values().removeIf(deadline -> deadline < nowMillis);
    volumeDeadlines.values().removeIf(deadline -> deadline < nowMillis);
  }

  public boolean isRetained(BatchKey key) {
    return isInGracePeriod()
        || batchDeadlines.containsKey(key)
        || batchGraceDeadlines.containsKey(key)
        || volumeDeadlines.containsKey(key.volumeId());
  }

  /** Returns the lowest generation that an upload may need, or {@link Integer#MAX_VALUE}. */
  public int getLowestUploadGeneration() {
    return isInGracePeriod()
        ? 0
        : generationDeadlines.keySet().stream().min(Integer::compare).orElse(Integer.MAX_VALUE);
  }

  private boolean isInGracePeriod() {
    return clockMillis.getAsLong() < graceDeadlineMillis;
  }
}
