package dev.tessera.metadata.state;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogPage;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * The bounds of the change log, from which a fresh witness rebuilds its table. The rows are
 * numbered from {@code startIndex} to before {@code endIndex}.
 *
 * @param weight the hashes in the log, plus a constant for each record
 */
public record ChangeLog(long startIndex, long endIndex, long weight) {
  /**
   * As many hashes as a table has slots. Older ones would mostly be hidden by collisions anyway.
   */
  private static final long MAX_WEIGHT = 1 << 22;

  /** What a record costs a replay besides its hashes. */
  private static final int RECORD_WEIGHT = 16;

  /** Without merging, the records of a lightly loaded group would be mostly overhead. */
  static final int MAX_MERGED_HASH_COUNT = 256;

  /** About 1 MiB. Pages are read in sequence, so their number sets the round trips of a replay. */
  private static final long PAGE_WEIGHT = 1 << 18;

  private static final Codec<ChangeRecord> CODEC = Codec.of(ChangeRecord.class);

  /**
   * Adds a record and returns the new bounds. A small batch joins a small batch before it. An
   * {@code Open}, where a replay starts, stays alone.
   */
  ChangeLog appendRecord(ChangeRecord record, KeyValueView view, WriteSet changes) {
    if (endIndex > startIndex && isMergeable(record)) {
      ChangeRecord last =
          CODEC.decode(
              requireNonNull(view.get(RowKeys.getNumberedRow(RowKeys.CHANGE_LOG, endIndex - 1))));
      if (isMergeable(last) && record.version() == last.version() + 1) {
        return new ChangeLog(startIndex, endIndex - 1, weight - getWeight(last))
            .writeRecord(last.appendBatch(record.hashes()), view, changes);
      }
    }
    return writeRecord(record, view, changes);
  }

  private static boolean isMergeable(ChangeRecord record) {
    return Math.max(record.hashes().length, record.batchEnds().length) < MAX_MERGED_HASH_COUNT
        && record.version() != Versions.getOpenVersion(Versions.getEpoch(record.version()));
  }

  /** Writes the row at the end, and drops the oldest ones beyond the limit. */
  private ChangeLog writeRecord(ChangeRecord record, KeyValueView view, WriteSet changes) {
    long newStartIndex = startIndex;
    long newWeight = weight + getWeight(record);
    while (newWeight > MAX_WEIGHT && newStartIndex < endIndex) {
      byte[] row = RowKeys.getNumberedRow(RowKeys.CHANGE_LOG, newStartIndex++);
      newWeight -= getWeight(CODEC.decode(requireNonNull(view.get(row))));
      changes.delete(row);
    }
    changes.put(RowKeys.getNumberedRow(RowKeys.CHANGE_LOG, endIndex), CODEC.encode(record));
    return new ChangeLog(newStartIndex, endIndex + 1, newWeight);
  }

  /** Drops the rows before {@code beforeIndex}, except for the last one, where a replay starts. */
  ChangeLog trimRecords(long beforeIndex, KeyValueView view, WriteSet changes) {
    long newStartIndex = Math.min(beforeIndex, endIndex - 1);
    if (newStartIndex <= startIndex) {
      return this;
    }
    RowKeys.RowRange rows = RowKeys.getNumberedRows(RowKeys.CHANGE_LOG, startIndex, newStartIndex);
    long newWeight = weight;
    try (KeyValueView.Cursor cursor = rows.openCursor(view)) {
      for (; cursor.isValid(); cursor.next()) {
        newWeight -= getWeight(CODEC.decode(cursor.getValue()));
      }
    }
    changes.deleteRange(rows.start(), rows.end());
    return new ChangeLog(newStartIndex, endIndex, newWeight);
  }

  /** Returns whether {@link #trimRecords} would keep hashes from before {@code beforeIndex}. */
  public boolean keepsHashes(long beforeIndex, KeyValueView view) {
    return endIndex <= beforeIndex
        && readPage(view, endIndex - 1, endIndex).records().stream()
            .anyMatch(last -> last.hashes().length > 0);
  }

  /** Returns the newest records from {@code fromIndex} to before {@code beforeIndex}. */
  public ChangeLogPage readPage(KeyValueView view, long fromIndex, long beforeIndex) {
    long pageEnd = Math.min(beforeIndex, endIndex);
    long recordCount = 1 + PAGE_WEIGHT * (endIndex - startIndex) / Math.max(1, weight);
    long pageStart = Math.max(Math.max(startIndex, fromIndex), pageEnd - recordCount);
    List<ChangeRecord> records = new ArrayList<>();
    if (pageStart < pageEnd) {
      RowKeys.getNumberedRows(RowKeys.CHANGE_LOG, pageStart, pageEnd)
          .forEachRow(view, (_, value) -> records.add(CODEC.decode(value)));
    }
    return new ChangeLogPage(pageStart, records);
  }

  private static long getWeight(ChangeRecord record) {
    return (long) RECORD_WEIGHT + record.hashes().length;
  }
}
