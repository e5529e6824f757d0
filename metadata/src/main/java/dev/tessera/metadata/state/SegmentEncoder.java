package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.RangeRows.Chunk;
import dev.tessera.metadata.state.RangeRows.RemovedRange;
import dev.tessera.metadata.state.RangeRows.Row;
import dev.tessera.protocol.KeyRange;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Turns the segments of one {@link RangeExport} into log entries for the destination. After a
 * segment's entries, the destination's rows up to the scan's position equal the source's at the
 * segment's log index. The result depends on the arguments alone, so intact replicas agree on it.
 */
final class SegmentEncoder {
  /** Follows every row key, because the first byte of one is a letter. */
  private static final byte[] END_OF_SCAN = {(byte) 0xff};

  /**
   * @param entries encoded {@link GroupCommand.ImportChunk} commands
   * @param digest the SHA-256 of the entries, and of the scan's positions before and after them
   */
  record EncodedSegment(List<byte[]> entries, boolean isScanFinished, byte[] digest) {}

  private final MoveState.MoveId id;
  private final KeyRange range;
  private byte[] lastScannedRow = {0};
  private int nextChunkIndex;

  SegmentEncoder(MoveState.MoveId id, KeyRange range) {
    this.id = id;
    this.range = range;
  }

  /**
   * Encodes the next segment.
   *
   * @param changes those of the range since the previous segment, in log order
   * @param view the rows after the last of {@code changes}
   * @param maxPageBytes the size of the segment's page of the scan; 0 for none
   */
  EncodedSegment encodeSegment(List<WriteSet.Change> changes, KeyValueView view, int maxPageBytes) {
    MessageDigest digest = createDigest();
    addScanPosition(digest);
    Chunk changed = mergeChanges(changes);
    List<Row> rows = new ArrayList<>(changed.rows());
    if (maxPageBytes > 0 && !isScanFinished()) {
      RowCollector page = RangeRows.readPage(view, range, lastScannedRow, maxPageBytes);
      rows.addAll(page.getRows());
      lastScannedRow = page.isFull() ? page.getRows().getLast().key() : END_OF_SCAN;
    }
    addScanPosition(digest);
    List<byte[]> entries = new ArrayList<>();
    for (Chunk chunk :
        splitIntoChunks(
            RangeRows.exportRows(view, rows), changed.removedRows(), changed.removedRanges())) {
      entries.add(
          GroupCommand.CODEC.encode(new GroupCommand.ImportChunk(id, nextChunkIndex++, chunk)));
      digest.update(entries.getLast());
    }
    return new EncodedSegment(entries, isScanFinished(), digest.digest());
  }

  private boolean isScanFinished() {
    return Arrays.equals(lastScannedRow, END_OF_SCAN);
  }

  private boolean isScanned(byte[] row) {
    return Arrays.compareUnsigned(row, lastScannedRow) <= 0;
  }

  /** Keeps the last change of each scanned row. A later page has the other rows. */
  private Chunk mergeChanges(List<WriteSet.Change> changes) {
    NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    NavigableSet<byte[]> removedRows = new TreeSet<>(Arrays::compareUnsigned);
    List<RemovedRange> removedRanges = new ArrayList<>();
    for (WriteSet.Change change : changes) {
      if (change instanceof WriteSet.Put put && isScanned(put.key())) {
        removedRows.remove(put.key());
        values.put(put.key(), put.value());
      } else if (change instanceof WriteSet.Delete delete && isScanned(delete.key())) {
        values.remove(delete.key());
        removedRows.add(delete.key());
      } else if (change instanceof WriteSet.DeleteRange deleted) {
        values.subMap(deleted.start(), deleted.end()).clear();
        removedRanges.add(new RemovedRange(deleted.start(), deleted.end()));
      }
    }
    List<Row> rows = new ArrayList<>(values.size());
    values.forEach((key, value) -> rows.add(new Row(key, value)));
    return new Chunk(List.of(), rows, List.copyOf(removedRows), removedRanges);
  }

  /** Returns chunks that each fit a log entry. The removals precede the rows. */
  private static List<Chunk> splitIntoChunks(
      List<Row> rows, List<byte[]> removedRows, List<RemovedRange> removedRanges) {
    List<Chunk> chunks = new ArrayList<>();
    int rowIndex = 0;
    int removalIndex = 0;
    while (rowIndex < rows.size()
        || removalIndex < removedRows.size()
        || (chunks.isEmpty() && !removedRanges.isEmpty())) {
      int firstRowIndex = rowIndex;
      int firstRemovalIndex = removalIndex;
      long byteCount = 0;
      while (removalIndex < removedRows.size() && byteCount < RangeExport.CHUNK_BYTES) {
        byteCount += removedRows.get(removalIndex++).length;
      }
      while (rowIndex < rows.size() && byteCount < RangeExport.CHUNK_BYTES) {
        Row row = rows.get(rowIndex++);
        byteCount += row.key().length + row.value().length;
      }
      chunks.add(
          new Chunk(
              List.of(),
              rows.subList(firstRowIndex, rowIndex),
              removedRows.subList(firstRemovalIndex, removalIndex),
              chunks.isEmpty() ? removedRanges : List.of()));
    }
    return chunks;
  }

  private void addScanPosition(MessageDigest digest) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(lastScannedRow.length).array());
    digest.update(lastScannedRow);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("Every Java platform has SHA-256", exception);
    }
  }
}
