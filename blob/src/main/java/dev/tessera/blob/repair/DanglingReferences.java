package dev.tessera.blob.repair;

import dev.tessera.blob.store.BatchKey;
import dev.tessera.protocol.blob.BlobRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * The lost blobs that every live replica has deleted, and that are referenced nevertheless, because
 * a metadata group has lost their deletion. They keep their tombstones, and delay no move.
 * Thread-safe.
 */
public final class DanglingReferences {
  /** They use up to a tenth of the heap. Further ones are found once these objects are deleted. */
  private static final long MAX_BLOB_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  private final NavigableMap<BatchKey, Set<BlobRef>> blobsByBatch = new TreeMap<>();
  private final Map<Integer, Long> countsByVolumeId = new HashMap<>();
  private long blobCount;
  private boolean hasOverflowed;
  private final IntSupplier diskCount;

  /** The disks of a node share the limit. */
  DanglingReferences(IntSupplier diskCount) {
    this.diskCount = diskCount;
  }

  public synchronized void addBlob(BlobRef blob) {
    if (blobCount >= MAX_BLOB_COUNT / diskCount.getAsInt()) {
      hasOverflowed = true;
    } else if (blobsByBatch.computeIfAbsent(BatchKey.of(blob), _ -> new HashSet<>()).add(blob)) {
      addCount(blob, 1);
    }
  }

  public synchronized void removeBlob(BlobRef blob) {
    Set<BlobRef> blobs = blobsByBatch.get(BatchKey.of(blob));
    if (blobs != null && blobs.remove(blob)) {
      addCount(blob, -1);
      if (blobs.isEmpty()) {
        blobsByBatch.remove(BatchKey.of(blob));
      }
    }
  }

  private void addCount(BlobRef blob, long delta) {
    blobCount += delta;
    countsByVolumeId.merge(blob.volumeId(), delta, Long::sum);
  }

  public synchronized void retainVolumes(Collection<Integer> volumeIds) {
    Set<Integer> retainedIds = Set.copyOf(volumeIds);
    listLostBlobs(BatchKey.MIN, Integer.MAX_VALUE).stream()
        .filter(blob -> !retainedIds.contains(blob.volumeId()))
        .forEach(this::removeBlob);
  }

  /** Returns true once if blobs have been left out, and half of the room is free again. */
  public synchronized boolean resetOverflow() {
    boolean hasRoom = hasOverflowed && blobCount <= MAX_BLOB_COUNT / diskCount.getAsInt() / 2;
    hasOverflowed &= !hasRoom;
    return hasRoom;
  }

  public synchronized boolean containsBatch(BatchKey key) {
    return blobsByBatch.containsKey(key);
  }

  public synchronized long countLost() {
    return blobCount;
  }

  synchronized long countLost(int volumeId) {
    return countsByVolumeId.getOrDefault(volumeId, 0L);
  }

  /** Returns the blobs of up to {@code batchCount} batches, from {@code start} on. */
  public synchronized List<BlobRef> listLostBlobs(BatchKey start, int batchCount) {
    return blobsByBatch.tailMap(start).values().stream()
        .limit(batchCount)
        .flatMap(Set::stream)
        .toList();
  }
}
