package dev.tessera.blob.store;

/**
 * The index row of a segment.
 *
 * @param length the length up to which the segment's records are indexed, plus {@code footerLength}
 * @param liveBytes the total length of the records to which the index points
 * @param sealed whether nothing follows {@code length}, so that recovery skips the segment
 * @param footerLength the length of the {@link SegmentFooter}, or 0 without one
 * @param volumeId the volume of all its records, or {@link #SHARED}
 * @param needsVerification whether its records were indexed from the footer and not read since
 * @param erasedLiveBytes the {@code liveBytes} at which the file had no bytes of other records, or
 *     0; needs wire version 4
 */
public record SegmentState(
    int id,
    int length,
    int liveBytes,
    boolean sealed,
    int footerLength,
    int volumeId,
    boolean needsVerification,
    int erasedLiveBytes) {
  /** The {@code volumeId} of a segment that may hold records of any volume. */
  static final int SHARED = 0;

  static SegmentState createEmpty(int id) {
    return new SegmentState(id, 0, 0, false, 0, SHARED, false, 0);
  }

  SegmentState withLiveBytes(int byteCount) {
    return new SegmentState(
        id, length, byteCount, sealed, footerLength, volumeId, needsVerification, erasedLiveBytes);
  }

  SegmentState withNeedsVerification(boolean isNeeded) {
    return new SegmentState(
        id, length, liveBytes, sealed, footerLength, volumeId, isNeeded, erasedLiveBytes);
  }

  SegmentState withErasedLiveBytes(int byteCount) {
    return new SegmentState(
        id, length, liveBytes, sealed, footerLength, volumeId, needsVerification, byteCount);
  }

  /** A sealed segment only loses live records, so equal counts mean equal records. */
  boolean isErased() {
    return sealed && liveBytes > 0 && liveBytes == erasedLiveBytes;
  }

  /** Returns the bytes that a copy of the live records would not need. */
  int getGarbageBytes() {
    return length - footerLength - liveBytes;
  }

  double getLiveFraction() {
    return (double) liveBytes / Math.max(1, length - footerLength);
  }
}
