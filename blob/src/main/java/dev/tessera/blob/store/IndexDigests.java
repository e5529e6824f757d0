package dev.tessera.blob.store;

import dev.tessera.blob.store.DigestTable.KeyRange;
import dev.tessera.blob.store.IndexDatabase.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares an index with a replica's digests, and builds and audits its {@link DigestTable}. A
 * digest covers the blobs that are stored and not deleted, including corrupt records, which {@link
 * CorruptRecords} tracks. It covers no tombstone, because each replica purges those at its own
 * time. Thread-safe.
 */
public final class IndexDigests {
  private static final Logger LOG = LoggerFactory.getLogger(IndexDigests.class);

  private final BlobIndex index;
  private final IndexDatabase database;
  private final DigestTable table;

  /** Create it before the first write to {@code database}. */
  IndexDigests(BlobIndex index, IndexDatabase database) {
    this.index = index;
    this.database = database;
    table = new DigestTable(database);
  }

  DigestUpdate startUpdate() {
    return new DigestUpdate(database, table);
  }

  /** Returns the key from which on no digest has been built yet, or {@link BatchKey#MAX}. */
  public BatchKey getCoveredEnd() {
    return table.getCoveredEnd();
  }

  /** Returns the digests of up to {@code limit} buckets of the volume of {@code start}. */
  public DigestPage listDigests(BatchKey start, int limit) {
    index.indexQueuedCommits();
    return table.listDigests(start, limit);
  }

  /**
   * Returns the first {@code limit} rows from {@code start} to the end of {@code peerPage} that the
   * peer may need: those of the buckets that differ, and those with a deleted blob that {@code
   * isRetained}. The peer has each other blob that was live here when this call began.
   */
  public List<BatchSummary> listDifferingBatches(
      BatchKey start, DigestPage peerPage, Predicate<BatchKey> isRetained, int limit) {
    index.indexQueuedCommits();
    KeyRange range =
        new KeyRange(start, peerPage.end() == null ? start.getVolumeEnd() : peerPage.end());
    if (!start.isBefore(range.end()) || range.end().volumeId() != start.volumeId()) {
      throw new IllegalArgumentException("range=" + range + " is empty or spans volumes");
    }
    NavigableMap<BatchKey, BatchSummary> batches = new TreeMap<>();
    for (KeyRange differing : table.listDifferingRanges(range, peerPage.digests())) {
      if (batches.size() < limit) {
        database.scanBatches(
            IndexKeys.BATCH,
            differing,
            (key, value) -> {
              batches.put(key, BatchRow.decode(value).toSummary(key));
              return batches.size() < limit;
            });
      }
    }
    List<BatchKey> retainedKeys = new ArrayList<>();
    database.scanBatches(
        IndexKeys.DEFERRED,
        batches.size() < limit ? range : new KeyRange(start, batches.lastKey()),
        (key, _) ->
            !isRetained.test(key) || (retainedKeys.add(key) && retainedKeys.size() < limit));
    retainedKeys.forEach(
        key -> batches.computeIfAbsent(key, _ -> index.readStoredRow(key).toSummary(key)));
    return batches.values().stream().limit(limit).toList();
  }

  /**
   * Computes the buckets of about {@code rowLimit} rows again, from that of {@code position} on.
   * From {@link #getCoveredEnd} that extends the table, and below it is an audit.
   *
   * @return the key at which to continue, or {@link BatchKey#MAX} at the end of the index
   */
  public BatchKey rebuildBuckets(BatchKey position, int rowLimit) {
    BucketScan scan = new BucketScan(rowLimit);
    index.applyUpdate(update -> scan.rebuildBuckets(update, position));
    return scan.end;
  }

  private final class BucketScan {
    private final NavigableMap<BatchKey, Digest> buckets = new TreeMap<>();
    private int remainingRowCount;
    private BatchKey end = BatchKey.MAX;

    BucketScan(int rowLimit) {
      remainingRowCount = rowLimit;
    }

    void rebuildBuckets(IndexUpdate update, BatchKey position) {
      BatchKey coveredEnd = table.getCoveredEnd();
      BatchKey start = table.findStart(BatchKey.min(position, coveredEnd));
      database.scanBatches(
          IndexKeys.BATCH,
          new KeyRange(start, BatchKey.MAX),
          (key, value) -> {
            BatchKey bucketStart = findStart(key);
            if (remainingRowCount-- <= 0
                && position.isBefore(bucketStart)
                && !buckets.containsKey(bucketStart)) {
              end = bucketStart;
              return false;
            }
            BatchRow row = BatchRow.decode(value);
            buckets.merge(bucketStart, Digest.ofSlots(key, row.getLiveSlots()), Digest::xor);
            if (row.getStoredSlots() == 0 && !key.isBefore(coveredEnd)) {
              // Releases without digests did not list such rows for their purge.
              update.otherChanges.add(
                  new Change(
                      IndexKeys.encodeBatch(IndexKeys.TOMBSTONES, key), IndexUpdate.EMPTY_VALUE));
            }
            return true;
          });
      buckets
          .entrySet()
          .removeIf(bucket ->
              bucket.getValue().equals(Digest.EMPTY) && !DigestTable.isBoundary(bucket.getKey()));
      KeyRange range = new KeyRange(start, end);
      if (update.digests.replaceBuckets(range, buckets) && !coveredEnd.isBefore(end)) {
        LOG.error("Replaced the digests of range={}, which differed from its rows", range);
      }
    }

    private BatchKey findStart(BatchKey key) {
      if (DigestTable.isBoundary(key)) {
        return key;
      }
      return BatchKey.max(
          key.getVolumeStart(), buckets.isEmpty() ? BatchKey.MIN : buckets.lastKey());
    }
  }
}
