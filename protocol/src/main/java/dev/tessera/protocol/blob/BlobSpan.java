package dev.tessera.protocol.blob;

/** The blobs from {@code start}, inclusive, to {@code end}, exclusive, in the order of names. */
public record BlobSpan(BlobRef start, BlobRef end) {
  public static final BlobSpan ALL = ofVolumes(0, Integer.MAX_VALUE);

  public static BlobSpan ofVolume(int volumeId) {
    return ofVolumes(volumeId, volumeId + 1);
  }

  /** Returns the blobs of the volumes from {@code startId} to before {@code endId}. */
  public static BlobSpan ofVolumes(int startId, int endId) {
    return new BlobSpan(new BlobRef(startId, 0, 0, 0), new BlobRef(endId, 0, 0, 0));
  }

  public boolean isEmpty() {
    return BlobRef.NAME_ORDER.compare(start, end) >= 0;
  }

  public boolean contains(BlobRef blob) {
    return BlobRef.NAME_ORDER.compare(start, blob) <= 0
        && BlobRef.NAME_ORDER.compare(blob, end) < 0;
  }

  /** Returns the part of this span from {@code blob} on, which may be empty. */
  public BlobSpan startAt(BlobRef blob) {
    return BlobRef.NAME_ORDER.compare(blob, start) <= 0 ? this : new BlobSpan(blob, end);
  }
}
