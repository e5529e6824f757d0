package dev.tessera.blob.store;

import dev.tessera.blob.store.DigestTable.KeyRange;
import dev.tessera.blob.store.IndexDatabase.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The changes of one {@link IndexUpdate} to the {@link DigestTable}. They become visible only after
 * the write, so a failed update changes nothing. Use it under the index's lock.
 */
final class DigestUpdate {
  private final IndexDatabase database;
  private final DigestTable table;
  private final NavigableMap<BatchKey, Digest> changedBuckets = new TreeMap<>();
  private final Set<BatchKey> removedStarts = new HashSet<>();
  private BatchKey coveredEnd;

  DigestUpdate(IndexDatabase database, DigestTable table) {
    this.database = database;
    this.table = table;
    coveredEnd = table.getCoveredEnd();
  }

  /** Accounts for the edited {@code rows}, which have not been written yet. */
  void addRows(Map<BatchKey, BatchRow> rows) {
    List<BatchKey> addedBoundaries = new ArrayList<>();
    List<BatchKey> removedBoundaries = new ArrayList<>();
    rows.forEach((key, row) -> {
      if (row.wasEmpty() != row.isEmpty()
          && key.isBefore(coveredEnd)
          && DigestTable.isBoundary(key)) {
        (row.isEmpty() ? removedBoundaries : addedBoundaries).add(key);
      }
    });
    // In descending order, no row is read twice, and no bucket is merged into a removed one.
    addedBoundaries.sort(Comparator.reverseOrder());
    removedBoundaries.sort(Comparator.reverseOrder());
    addedBoundaries.forEach(this::splitBucket);
    rows.forEach((key, row) -> {
      long changedSlots = row.getOriginalLiveSlots() ^ row.getLiveSlots();
      if (changedSlots != 0 && key.isBefore(coveredEnd)) {
        toggleBlobs(findStart(key), Digest.ofSlots(key, changedSlots));
      }
    });
    removedBoundaries.forEach(this::mergeBucket);
  }

  /** Moves the stored rows from {@code boundary} on into a new bucket. */
  private void splitBucket(BatchKey boundary) {
    BatchKey next = changedBuckets.higherKey(boundary);
    BatchKey end = BatchKey.min(table.findEnd(boundary), next == null ? BatchKey.MAX : next);
    BatchKey previousStart = findStart(boundary);
    changedBuckets.put(boundary, Digest.EMPTY);
    database.scanBatches(
        IndexKeys.BATCH,
        new KeyRange(boundary, end),
        (key, value) -> {
          toggleBlobs(boundary, Digest.ofSlots(key, BatchRow.decode(value).getLiveSlots()));
          return true;
        });
    toggleBlobs(previousStart, getDigest(boundary));
  }

  private void mergeBucket(BatchKey boundary) {
    toggleBlobs(findStart(boundary.getPredecessor()), getDigest(boundary));
    removedStarts.add(boundary);
  }

  /** Replaces the buckets of {@code range}, and returns whether any has changed. */
  boolean replaceBuckets(KeyRange range, Map<BatchKey, Digest> buckets) {
    NavigableMap<BatchKey, Digest> storedBuckets = table.copyBuckets(range);
    coveredEnd = BatchKey.max(coveredEnd, range.end());
    if (storedBuckets.equals(buckets)) {
      return false;
    }
    changedBuckets.putAll(buckets);
    storedBuckets.keySet().removeIf(buckets::containsKey);
    removedStarts.addAll(storedBuckets.keySet());
    return true;
  }

  /** Appends the database changes. Call it once, after all other edits. */
  void encodeChanges(List<Change> changes) {
    changedBuckets.forEach((start, digest) -> {
      if (digest.equals(Digest.EMPTY) && !DigestTable.isBoundary(start)) {
        removedStarts.add(start);
      } else if (!removedStarts.contains(start)) {
        changes.add(new Change(encodeKey(start), DigestTable.CODEC.encode(digest)));
      }
    });
    removedStarts.forEach(start -> changes.add(new Change(encodeKey(start), null)));
    if (!coveredEnd.equals(table.getCoveredEnd())) {
      changes.add(
          new Change(
              new byte[] {IndexKeys.DIGEST_END}, IndexKeys.encodeBatchList(List.of(coveredEnd))));
    }
  }

  /** Call it after the changes have been written. */
  void publishChanges() {
    table.applyChanges(changedBuckets, removedStarts, coveredEnd);
  }

  private static byte[] encodeKey(BatchKey start) {
    return IndexKeys.encodeBatch(IndexKeys.DIGEST, start);
  }

  private BatchKey findStart(BatchKey key) {
    BatchKey changedStart = changedBuckets.floorKey(key);
    return BatchKey.max(table.findStart(key), changedStart == null ? BatchKey.MIN : changedStart);
  }

  private Digest getDigest(BatchKey start) {
    Digest digest = changedBuckets.get(start);
    return digest == null ? table.getDigest(start) : digest;
  }

  private void toggleBlobs(BatchKey start, Digest blobs) {
    changedBuckets.put(start, getDigest(start).xor(blobs));
  }
}
