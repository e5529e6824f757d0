package dev.tessera.blob.store;

/**
 * The index row of a segment.
 *
 * @param length the length up to which the segment's records are indexed
 * @param liveBytes the total length of the records to which the index points
 * @param sealed whether nothing follows {@code length}, so that recovery skips the segment
 */
public record SegmentState(int id, int length, int liveBytes, boolean sealed) {}
