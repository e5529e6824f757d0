package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;

/** The name of up to {@link BlobRef#SLOTS_PER_BATCH} blobs that share an index row. */
public record BatchKey(int volumeId, int generation, long batchId) implements Comparable<BatchKey> {
  public static final BatchKey MIN = new BatchKey(0, 0, 0);

  /** Follows the key of every row. */
  public static final BatchKey MAX =
      new BatchKey(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);

  static final int ENCODED_LENGTH = 2 * Integer.BYTES + Long.BYTES;

  public static BatchKey of(BlobRef blob) {
    return new BatchKey(blob.volumeId(), blob.generation(), blob.getBatchId());
  }

  public BlobRef getBlob(int slot, int length) {
    return BlobRef.of(volumeId, generation, batchId, slot, length);
  }

  @Override
  public int compareTo(BatchKey other) {
    int order = Integer.compare(volumeId, other.volumeId);
    order = order != 0 ? order : Integer.compare(generation, other.generation);
    return order != 0 ? order : Long.compare(batchId, other.batchId);
  }

  public boolean isBefore(BatchKey other) {
    return compareTo(other) < 0;
  }

  static BatchKey min(BatchKey first, BatchKey second) {
    return first.isBefore(second) ? first : second;
  }

  static BatchKey max(BatchKey first, BatchKey second) {
    return first.isBefore(second) ? second : first;
  }

  BatchKey getVolumeStart() {
    return new BatchKey(volumeId, 0, 0);
  }

  /** Returns a key of this volume that follows all of its rows. */
  BatchKey getVolumeEnd() {
    return new BatchKey(volumeId, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Returns the last key before this one, for {@link #compareTo} only. */
  BatchKey getPredecessor() {
    return new BatchKey(volumeId, generation, batchId - 1);
  }

  /** Returns the first key after this one. */
  public BatchKey getSuccessor() {
    return new BatchKey(volumeId, generation, batchId + 1);
  }
}
