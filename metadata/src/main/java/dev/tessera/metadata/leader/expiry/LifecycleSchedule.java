package dev.tessera.metadata.leader.expiry;

import dev.tessera.metadata.leader.expiry.VersionExpiry.BucketScan;
import dev.tessera.metadata.state.LifecycleCursors.Change;
import dev.tessera.metadata.state.LifecycleCursors.Cursor;
import dev.tessera.metadata.state.row.VersionCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which bucket a leader scans next. A bucket is scanned once an hour, and after each change
 * of its settings, whichever leaders take part.
 */
final class LifecycleSchedule {
  static final long SCAN_PERIOD_MILLIS = ExpiryRules.DAY_MILLIS / 24;

  /** Bounds a log entry to about 1 MiB. */
  private static final int MAX_CHANGE_COUNT = 1_000;

  private final Map<Long, Cursor> cursorsById = new TreeMap<>();
  private final SequencedMap<Long, BucketScan> scans = new LinkedHashMap<>();
  private final Map<Long, Long> nextStartsById = new HashMap<>();

  /**
   * Starts the scans that are due, and continues those of earlier leaders. A scan of changed rules
   * precedes the hourly scans, of which there may be thousands.
   *
   * @param wallMillis a time that a majority of the group's clocks has reached
   * @param localMillis the scheduler's clock, which times the scans after a term's first
   */
  void planScans(
      Map<Long, Long> revisionsById,
      Map<Long, Cursor> storedCursors,
      long wallMillis,
      long localMillis) {
    scans.keySet().retainAll(revisionsById.keySet());
    cursorsById.keySet().retainAll(revisionsById.keySet());
    nextStartsById.keySet().retainAll(revisionsById.keySet());
    revisionsById.forEach((bucketId, revision) -> {
      Cursor stored = storedCursors.get(bucketId);
      if (stored != null && !cursorsById.containsKey(bucketId)) {
        adoptCursor(bucketId, stored, wallMillis, localMillis);
      }
      Cursor last = cursorsById.get(bucketId);
      BucketScan scan = BucketScan.startScan(bucketId, revision, wallMillis);
      if (last == null || last.revision() != revision) {
        scans.putFirst(bucketId, scan);
      } else if (!scans.containsKey(bucketId)
          && localMillis >= nextStartsById.getOrDefault(bucketId, localMillis)) {
        scans.putLast(bucketId, scan);
      } else {
        return;
      }
      cursorsById.put(bucketId, new Cursor(revision, wallMillis, scan.position()));
      nextStartsById.put(bucketId, localMillis + SCAN_PERIOD_MILLIS);
    });
  }

  /** The versions of the cursor's key are read again from the newest, and at the current time. */
  private void adoptCursor(long bucketId, Cursor cursor, long wallMillis, long localMillis) {
    cursorsById.put(bucketId, cursor);
    long remainingMillis = cursor.startMillis() + SCAN_PERIOD_MILLIS - wallMillis;
    // A start far in the future is from wrong clocks, and must not postpone every later leader's
    // scan.
    nextStartsById.put(
        bucketId, localMillis + (remainingMillis > 2 * SCAN_PERIOD_MILLIS ? 0 : remainingMillis));
    if (cursor.position() != null) {
      scans.putLast(
          bucketId,
          new BucketScan(
              cursor.revision(), wallMillis, cursor.position(), VersionCursor.NO_LIMIT, List.of()));
    }
  }

  int countScans() {
    return scans.size();
  }

  /** Buckets take turns, so a large one delays no other. */
  @Nullable BucketScan getNextScan() {
    return scans.isEmpty() ? null : scans.firstEntry().getValue();
  }

  /** Records that the expirations of a page have committed. {@code rest} is null after the last. */
  void finishPage(BucketScan scan, @Nullable BucketScan rest) {
    long bucketId = scan.position().getBucketId();
    if (scans.remove(bucketId, scan)) {
      cursorsById.computeIfPresent(
          bucketId,
          (_, cursor) ->
              new Cursor(
                  cursor.revision(), cursor.startMillis(), rest == null ? null : rest.position()));
      if (rest != null) {
        scans.putLast(bucketId, rest);
      }
    }
  }

  /** Returns what {@code storedCursors} lack. Call it after {@link #planScans}. */
  List<Change> listChanges(Map<Long, Cursor> storedCursors) {
    List<Change> changes = new ArrayList<>();
    storedCursors.keySet().stream()
        .filter(bucketId -> !cursorsById.containsKey(bucketId))
        .forEach(bucketId -> changes.add(new Change(bucketId, null)));
    cursorsById.forEach((bucketId, cursor) -> {
      if (!cursor.equals(storedCursors.get(bucketId))) {
        changes.add(new Change(bucketId, cursor));
      }
    });
    return changes.stream().limit(MAX_CHANGE_COUNT).toList();
  }
}
