package dev.tessera.blob.store;

/**
 * Where the record of a blob is.
 *
 * @param offset the position of the record's header in the segment
 * @param length the length of the blob
 */
public record BlobLocation(int segmentId, int offset, int length) {
  /** The segment ID of a referenced blob of which this node has no record. No file has it. */
  static final int NO_SEGMENT = 0;

  int getRecordLength() {
    return SegmentFormat.computeRecordLength(length);
  }

  int getEndOffset() {
    return offset + getRecordLength();
  }
}
