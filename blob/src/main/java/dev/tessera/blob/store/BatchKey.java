package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;

/** The name of up to {@link BlobRef#SLOTS_PER_BATCH} blobs that share an index row. */
public record BatchKey(int volumeId, int generation, long batchId) implements Comparable<BatchKey> {
  public static final BatchKey MIN = new BatchKey(0, 0, 0);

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

  /** Returns the first key after this one. */
  public BatchKey getSuccessor() {
    return new BatchKey(volumeId, generation, batchId + 1);
  }
}
