package dev.tessera.blob.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Shows whether the index holds a prefix of its writes. If its manifest has lost whole records,
 * RocksDB forgets their table files without an error, and still replays the later log.
 *
 * <p>Each write adds a row with its number and deletes that of the write before, except for row 0,
 * which the first write adds too. So a gap leaves a third row, or no row 0. Thread-safe.
 */
final class WriteSequence {
  private final boolean hasForeignWrites;
  private long lastNumber;

  private WriteSequence(long lastNumber, boolean hasForeignWrites) {
    this.lastNumber = lastNumber;
    this.hasForeignWrites = hasForeignWrites;
  }

  /**
   * Returns whether another program, such as 0.2.0, made the last write before this process. The
   * row of each write holds RocksDB's sequence number after it, which any other write raises.
   */
  boolean hasForeignWrites() {
    return hasForeignWrites;
  }

  /** Fails with {@code Corruption} if {@code database} lacks a write before its last one. */
  static WriteSequence readFrom(RocksDB database) throws RocksDBException {
    List<Long> numbers = new ArrayList<>();
    try (Slice end = new Slice(encodeRow(Long.MAX_VALUE));
        ReadOptions options = new ReadOptions().setIterateUpperBound(end);
        RocksIterator rows = database.newIterator(options)) {
      for (rows.seek(encodeRow(0)); rows.isValid(); rows.next()) {
        numbers.add(ByteBuffer.wrap(rows.key()).getLong(1));
      }
      rows.status();
    }
    if (numbers.isEmpty()) {
      return new WriteSequence(0, true);
    }
    if (numbers.size() != 2 || numbers.getFirst() != 0) {
      String message = "Writes are missing; the sequence has numbers=" + numbers;
      throw new RocksDBException(
          message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }
    byte[] stamp = database.get(encodeRow(numbers.getLast()));
    return new WriteSequence(
        numbers.getLast(), !Arrays.equals(stamp, encodeStamp(database.getLatestSequenceNumber())));
  }

  /** Writes {@code batch} with the next number. */
  synchronized void writeBatch(RocksDB database, WriteOptions options, WriteBatch batch)
      throws RocksDBException {
    if (lastNumber == 0) {
      batch.put(encodeRow(0), IndexUpdate.EMPTY_VALUE);
    } else {
      batch.delete(encodeRow(lastNumber));
    }
    batch.put(
        encodeRow(lastNumber + 1),
        encodeStamp(database.getLatestSequenceNumber() + batch.count() + 1));
    database.write(options, batch);
    lastNumber++;
  }

  private static byte[] encodeStamp(long sequenceNumber) {
    return ByteBuffer.allocate(Long.BYTES).putLong(sequenceNumber).array();
  }

  private static byte[] encodeRow(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(IndexKeys.WRITE).putLong(number).array();
  }
}
