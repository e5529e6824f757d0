package dev.tessera.blob.store;

import java.nio.ByteBuffer;

/** The keys of the index: a byte that names the table, then big-endian numbers. */
final class IndexKeys {
  /** Batch key to {@link BatchRow}. */
  static final byte BATCH = 'B';

  /** Segment ID and batch key, for each batch that has had a record in the segment. */
  static final byte SEGMENT_CONTENT = 'C';

  /** Batch key, for each row with a deleted blob whose space is not reclaimed yet. */
  static final byte DEFERRED = 'D';

  /** Number of a {@link BlobIndex.Property} to its value. */
  static final byte PROPERTY = 'P';

  /** Segment ID to {@link SegmentState}. */
  static final byte SEGMENT = 'S';

  /** Volume ID to {@link VolumeState}. */
  static final byte VOLUME = 'V';

  /** The length of a table's byte and its first number. */
  static final int ID_KEY_LENGTH = 1 + Integer.BYTES;

  private IndexKeys() {}

  static byte[] encodeId(byte table, int id) {
    return ByteBuffer.allocate(ID_KEY_LENGTH).put(table).putInt(id).array();
  }

  static byte[] encodeBatch(byte table, BatchKey key) {
    return appendBatch(new byte[] {table}, key);
  }

  static byte[] encodeSegmentContent(int segmentId, BatchKey key) {
    return appendBatch(encodeId(SEGMENT_CONTENT, segmentId), key);
  }

  /** Returns the batch key with which {@code key} ends. */
  static BatchKey decodeBatch(byte[] key) {
    ByteBuffer input = ByteBuffer.wrap(key).position(key.length - BatchKey.ENCODED_LENGTH);
    return new BatchKey(input.getInt(), input.getInt(), input.getLong());
  }

  private static byte[] appendBatch(byte[] prefix, BatchKey key) {
    return ByteBuffer.allocate(prefix.length + BatchKey.ENCODED_LENGTH)
        .put(prefix)
        .putInt(key.volumeId())
        .putInt(key.generation())
        .putLong(key.batchId())
        .array();
  }
}
