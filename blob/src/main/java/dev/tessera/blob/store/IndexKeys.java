package dev.tessera.blob.store;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The keys of the index: a byte that names the table, then big-endian numbers. */
final class IndexKeys {
  /** The only row of its table: the batch key at which the audit of references continues. */
  static final byte AUDIT_CURSOR = 'A';

  /** Batch key to {@link BatchRow}. */
  static final byte BATCH = 'B';

  /**
   * Segment ID and indexed length, to the keys of the batches that have had a record in the bytes
   * that one update indexed. Format 1 had a row for each batch: segment ID and batch key, no value.
   */
  static final byte SEGMENT_CONTENT = 'C';

  /** Batch key, for each row with a deleted blob whose space is not reclaimed yet. */
  static final byte DEFERRED = 'D';

  /** The only row of its table: the {@link ErasureProgress}. Needs wire version 4. */
  static final byte ERASURE = 'E';

  /** The first batch key of a bucket to its {@link Digest}. */
  static final byte DIGEST = 'G';

  /** The only row of its table: the batch key from which on no digest has been built yet. */
  static final byte DIGEST_END = 'H';

  /** Number of a {@link BlobIndex.Property} to its value. */
  static final byte PROPERTY = 'P';

  /** Segment ID to {@link SegmentState}. */
  static final byte SEGMENT = 'S';

  /** Batch key, for each row that has been left with only tombstones. */
  static final byte TOMBSTONES = 'T';

  /** Volume ID to {@link VolumeState}. */
  static final byte VOLUME = 'V';

  /** A number of the {@link WriteSequence}, to RocksDB's sequence number after that write. */
  static final byte WRITE = 'W';

  /** Batch key, for each row with a corrupt slot. */
  static final byte CORRUPT = 'X';

  /** The length of a table's byte and its first number. */
  static final int ID_KEY_LENGTH = 1 + Integer.BYTES;

  private IndexKeys() {}

  static byte[] encodeId(byte table, int id) {
    return ByteBuffer.allocate(ID_KEY_LENGTH).put(table).putInt(id).array();
  }

  static byte[] encodeBatch(byte table, BatchKey key) {
    return writeBatch(key, ByteBuffer.allocate(1 + BatchKey.ENCODED_LENGTH).put(table)).array();
  }

  static byte[] encodeSegmentContent(int segmentId, int length) {
    return ByteBuffer.allocate(ID_KEY_LENGTH + Integer.BYTES)
        .put(encodeId(SEGMENT_CONTENT, segmentId))
        .putInt(length)
        .array();
  }

  static byte[] encodeBatchList(Collection<BatchKey> keys) {
    ByteBuffer output = ByteBuffer.allocate(keys.size() * BatchKey.ENCODED_LENGTH);
    keys.forEach(key -> writeBatch(key, output));
    return output.array();
  }

  /** Returns the batches that a row of {@link #SEGMENT_CONTENT} names. */
  static List<BatchKey> decodeSegmentContent(byte[] key, byte[] value) {
    if (value.length == 0) {
      return List.of(decodeBatch(key));
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    return Stream.generate(() -> readBatch(input))
        .limit(value.length / BatchKey.ENCODED_LENGTH)
        .toList();
  }

  /** Returns the batch key with which {@code key} ends. */
  static BatchKey decodeBatch(byte[] key) {
    return readBatch(ByteBuffer.wrap(key).position(key.length - BatchKey.ENCODED_LENGTH));
  }

  private static BatchKey readBatch(ByteBuffer input) {
    return new BatchKey(input.getInt(), input.getInt(), input.getLong());
  }

  private static ByteBuffer writeBatch(BatchKey key, ByteBuffer output) {
    return output.putInt(key.volumeId()).putInt(key.generation()).putLong(key.batchId());
  }
}
