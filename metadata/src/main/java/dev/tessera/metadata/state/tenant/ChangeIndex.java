package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.KeyChange;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of each key of one tenant, by its sequence number. Deletions have a table of
 * their own, so that a first listing and a purge each read only what they need.
 */
record ChangeIndex(KeyValueView view, ObjectKey tenant) {
  /** A page for a prefix below the tenant ends after this many changes, whatever it has found. */
  private static final int MAX_SCANNED_CHANGE_COUNT = 4_096;

  private static final Codec<Location> LOCATION_CODEC = Codec.of(Location.class);

  /** Where the change of a key is. */
  record Location(long sequence, boolean isDeleted) {}

  /**
   * The state after a purge.
   *
   * @param oldestDeletionMillis the time of the first remaining deletion, or 0
   */
  record Purge(int removedCount, long purgedSequence, long oldestDeletionMillis) {}

  /** Returns the change of {@code key} that leaves it with {@code object}, or without one. */
  KeyChange createChange(ObjectKey key, @Nullable ObjectRecord object, long nowMillis) {
    byte[] name = Arrays.copyOfRange(key.bytes(), tenant.bytes().length, key.bytes().length);
    return object == null
        ? new KeyChange(name, true, new ObjectSummary(0, nowMillis, ""), null)
        : new KeyChange(
            name, false, object.summary(), object.version() == null ? null : object.version().id());
  }

  /** Removes the stored change of {@code key}, if it has one. */
  void removeChange(ObjectKey key, WriteSet changes) {
    byte[] value = view.get(TenantRows.getKeySequenceRow(key));
    if (value != null) {
      changes.delete(getRow(LOCATION_CODEC.decode(value)));
    }
  }

  void addChange(ObjectKey key, KeyChange change, long sequence, WriteSet changes) {
    Location location = new Location(sequence, change.isDeleted());
    changes.put(getRow(location), KeyChange.CODEC.encode(change));
    changes.put(TenantRows.getKeySequenceRow(key), LOCATION_CODEC.encode(location));
  }

  /** Removes up to {@code maxCount} deletions after {@code purgedSequence}, from the oldest. */
  Purge purgeDeletions(long purgedSequence, long beforeMillis, int maxCount, WriteSet changes) {
    long lastSequence = purgedSequence;
    int count = 0;
    try (KeyValueView.Cursor cursor = openCursor(TenantRows.DELETIONS, purgedSequence)) {
      for (; cursor.isValid(); cursor.next(), count++) {
        KeyChange change = KeyChange.CODEC.decode(cursor.getValue());
        long timeMillis = change.summary().lastModifiedMillis();
        if (timeMillis >= beforeMillis || count == maxCount) {
          return new Purge(count, lastSequence, timeMillis);
        }
        lastSequence = getSequence(cursor);
        changes.delete(cursor.getKey());
        changes.delete(TenantRows.getKeySequenceRow(change.getKey(tenant)));
      }
    }
    return new Purge(count, lastSequence, 0);
  }

  /** Returns the page after {@code position}, which must be of the incarnation of {@code row}. */
  QueryResult.ChangePage readPage(
      TenantRow row, ChangePosition position, ObjectKey keyPrefix, int maxEntries) {
    byte[] namePrefix =
        Arrays.copyOfRange(keyPrefix.bytes(), tenant.bytes().length, keyPrefix.bytes().length);
    List<KeyChange> page = new ArrayList<>();
    long sequence = position.sequence();
    try (KeyValueView.Cursor updates = openCursor(TenantRows.UPDATES, sequence);
        KeyValueView.Cursor deletions =
            openCursor(TenantRows.DELETIONS, position.deletionSequence())) {
      long updateSequence = getSequence(updates);
      long deletionSequence = getSequence(deletions);
      for (int count = 0; Math.min(updateSequence, deletionSequence) != Long.MAX_VALUE; count++) {
        if (page.size() >= maxEntries || count == MAX_SCANNED_CHANGE_COUNT) {
          return new QueryResult.ChangePage(
              page,
              new ChangePosition(
                  row.incarnation(), sequence, Math.max(sequence, position.deletionSequence())),
              /* isTruncated= */ true);
        }
        boolean isUpdate = updateSequence < deletionSequence;
        KeyValueView.Cursor cursor = isUpdate ? updates : deletions;
        KeyChange change = KeyChange.CODEC.decode(cursor.getValue());
        if (startsWith(change.name(), namePrefix)) {
          page.add(change);
        }
        cursor.next();
        sequence = Math.min(updateSequence, deletionSequence);
        if (isUpdate) {
          updateSequence = getSequence(updates);
        } else {
          deletionSequence = getSequence(deletions);
        }
      }
    }
    return new QueryResult.ChangePage(page, row.getLastPosition(), /* isTruncated= */ false);
  }

  private static boolean startsWith(byte[] name, byte[] prefix) {
    return name.length >= prefix.length
        && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
  }

  private byte[] getRow(Location location) {
    return RowKeys.encodeSuffixed(
        location.isDeleted() ? TenantRows.DELETIONS : TenantRows.UPDATES,
        tenant,
        location.sequence());
  }

  private KeyValueView.Cursor openCursor(byte table, long afterSequence) {
    return view.openCursor(
        RowKeys.encodeSuffixed(table, tenant, afterSequence + 1),
        RowKeys.encodeSuffixed(table, tenant, Long.MAX_VALUE));
  }

  /** Returns {@link Long#MAX_VALUE} at the end. */
  private static long getSequence(KeyValueView.Cursor cursor) {
    if (!cursor.isValid()) {
      return Long.MAX_VALUE;
    }
    byte[] row = cursor.getKey();
    return ByteBuffer.wrap(row).getLong(row.length - Long.BYTES);
  }
}
