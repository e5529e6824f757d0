package dev.tessera.metadata.state;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogPage;
import dev.tessera.raft.KeyValueView;
import dev.tessera.raft.WriteSet;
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

  /** Bounds the record count, and so the replay time, when batches are small. */
  private static final int RECORD_WEIGHT = 64;

  /** About 1 MiB. Pages are read in sequence, so their number sets the round trips of a replay. */
  private static final long PAGE_WEIGHT = 1 << 18;

  private static final Codec<ChangeRecord> CODEC = Codec.of(ChangeRecord.class);

  /** Adds a record, drops the oldest ones beyond the limit, and returns the new bounds. */
  ChangeLog append(ChangeRecord record, KeyValueView view, WriteSet changes) {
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

  /** Returns the newest records before {@code beforeIndex}. */
  public ChangeLogPage readPage(KeyValueView view, long beforeIndex) {
    long pageEnd = Math.min(beforeIndex, endIndex);
    long recordCount = 1 + PAGE_WEIGHT * (endIndex - startIndex) / Math.max(1, weight);
    long pageStart = Math.max(startIndex, pageEnd - recordCount);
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
