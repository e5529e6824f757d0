package dev.tessera.blob.store;

/**
 * Where the record of a blob is.
 *
 * @param offset the position of the record's header in the segment
 * @param length the length of the blob
 */
public record BlobLocation(int segmentId, int offset, int length) {
  int getRecordLength() {
    return SegmentFormat.computeRecordLength(length);
  }
}
