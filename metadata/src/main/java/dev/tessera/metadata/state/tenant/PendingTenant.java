package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.tenant.KeyChange;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One tenant, as the earlier mutations of the current batch have left it. */
final class PendingTenant {
  /** A write to a row that is not counted. It applies if this batch counts the row's old value. */
  private record UncountedWrite(byte[] row, Usage usage, int factor) {}

  private final KeyValueView view;
  private final ObjectKey tenant;
  private final ChangeIndex index;
  private final TenantRow stored;
  private final boolean isNew;

  /** In the order of their last changes. */
  private final Map<ObjectKey, KeyChange> changesByKey = new LinkedHashMap<>();

  private final List<UncountedWrite> uncountedWrites = new ArrayList<>();
  private Usage usage;
  private byte @Nullable [] nextUncountedRow;
  private @Nullable Quota quota;
  private long purgeBeforeMillis;
  private boolean isWritten;

  /** {@code newIncarnation} is for a tenant without a row. */
  PendingTenant(KeyValueView view, ObjectKey tenant, long newIncarnation) {
    this.view = view;
    this.tenant = tenant;
    this.index = new ChangeIndex(view, tenant);
    TenantRow row = TenantRow.readFrom(view, tenant);
    isNew = row == null;
    stored =
        row != null
            ? row
            : new TenantRow(
                newIncarnation,
                0,
                Usage.NONE,
                0,
                0,
                RowKeys.getObjectRow(tenant),
                TenantRows.readQuota(view, tenant));
    usage = stored.usage();
    nextUncountedRow = stored.nextUncountedRow();
    quota = stored.quota();
  }

  boolean isNew() {
    return isNew;
  }

  /** Until the tenant is counted, this is a lower bound. */
  long getTotalBytes() {
    return usage.getTotalBytes();
  }

  @Nullable Quota getQuota() {
    return quota;
  }

  void setQuota(@Nullable Quota newQuota) {
    quota = newQuota;
  }

  void requestPurge(long beforeMillis) {
    purgeBeforeMillis = Math.max(purgeBeforeMillis, beforeMillis);
  }

  /** Adds a version if {@code factor} is 1, and removes it if that is -1. */
  void addVersion(ObjectKey key, ObjectRecord version, int factor, long nowMillis) {
    isWritten = true;
    if (version.isCurrentObject()) {
      changesByKey.remove(key);
      changesByKey.put(key, index.createChange(key, factor > 0 ? version : null, nowMillis));
      addUsage(() -> RowKeys.getObjectRow(key), measureVersion(version), factor);
    } else if (!version.isDeleteMarker()) {
      addUsage(
          () -> RowKeys.getNoncurrentRow(key, version.getVersion().id().sequence()),
          measureVersion(version),
          factor);
    }
  }

  /** Like {@link #addVersion}. */
  void addPart(ObjectKey key, String uploadId, PartRecord part, int factor) {
    isWritten = true;
    addUsage(() -> RowKeys.getPartRow(key, uploadId, part.number()), measurePart(part), factor);
  }

  /** Counts the next rows, as they were before this batch, within {@code budget}. */
  void countRows(WorkBudget budget) {
    byte[] start = nextUncountedRow;
    if (start == null) {
      return;
    }
    nextUncountedRow = countRowsFrom(start, budget);
    uncountedWrites.removeIf(write -> {
      boolean isCounted = isCounted(write.row);
      if (isCounted) {
        usage = usage.addUsage(write.usage, write.factor);
      }
      return isCounted;
    });
  }

  /** Returns the first row that {@code budget} has left out, or null. */
  private byte @Nullable [] countRowsFrom(byte[] start, WorkBudget budget) {
    for (RowKeys.RowRange table : TenantRows.listCountedRows(KeyRange.ofPrefix(tenant))) {
      RowKeys.RowRange rows = table.intersect(new RowKeys.RowRange(start, table.end()));
      if (rows.isEmpty()) {
        continue;
      }
      try (KeyValueView.Cursor cursor = rows.openCursor(view)) {
        for (; cursor.isValid(); cursor.next()) {
          if (budget.getRowCount() == 0) {
            return cursor.getKey();
          }
          byte[] value = cursor.getValue();
          budget.chargeRows(1, value.length);
          countRow(cursor.getKey(), value);
        }
      }
    }
    return null;
  }

  private void countRow(byte[] row, byte[] value) {
    if (RowKeys.isPartRow(row)) {
      usage = usage.addUsage(measurePart(RowCodecs.PART.decode(value)), 1);
    } else if (RowKeys.isObjectRow(row)) {
      ObjectKey key = RowKeys.getObjectKey(row);
      ObjectRecord object = ObjectRecord.CODEC.decode(value);
      usage = usage.addUsage(measureVersion(object), 1);
      changesByKey.putIfAbsent(key, index.createChange(key, object, 0));
    } else if (!RowKeys.isNullVersionRow(row)) {
      usage = usage.addUsage(measureVersion(ObjectRecord.CODEC.decode(value)), 1);
    }
  }

  /** Adds the changed rows to {@code changes}. A purge is charged to {@code budget}. */
  void saveTo(WriteSet changes, WorkBudget budget) {
    long purgedSequence = stored.purgedSequence();
    long oldestDeletionMillis = stored.oldestDeletionMillis();
    // The purge comes first, because a purged key may get a new change.
    if (purgeBeforeMillis != 0) {
      ChangeIndex.Purge purge =
          index.purgeDeletions(purgedSequence, purgeBeforeMillis, budget.getRowCount(), changes);
      budget.chargeRows(purge.removedCount(), 0);
      purgedSequence = purge.purgedSequence();
      oldestDeletionMillis = purge.oldestDeletionMillis();
    }
    long sequence = stored.sequence();
    for (Map.Entry<ObjectKey, KeyChange> entry : changesByKey.entrySet()) {
      ObjectKey key = entry.getKey();
      KeyChange change = entry.getValue();
      if (nextUncountedRow == null || isCounted(RowKeys.getObjectRow(key))) {
        if (mayHaveStoredChange(key)) {
          index.removeChange(key, changes);
        }
        index.addChange(key, change, ++sequence, changes);
        if (change.isDeleted() && oldestDeletionMillis == 0) {
          oldestDeletionMillis = change.summary().lastModifiedMillis();
        }
      }
    }
    saveRow(
        new TenantRow(
            stored.incarnation(),
            sequence,
            usage,
            purgedSequence,
            oldestDeletionMillis,
            nextUncountedRow,
            quota),
        changes);
  }

  private void saveRow(TenantRow row, WriteSet changes) {
    // Delete markers and empty versions have no usage, but without a row they would seem uncounted.
    if (!row.isUnused() || isWritten || TenantRows.hasCountedRows(view, tenant)) {
      changes.put(TenantRows.getTenantRow(tenant), TenantRow.CODEC.encode(row));
    } else if (!isNew) {
      changes.delete(TenantRows.getTenantRow(tenant));
    }
  }

  private boolean mayHaveStoredChange(ObjectKey key) {
    byte[] firstUncountedRow = stored.nextUncountedRow();
    return firstUncountedRow == null
        || Arrays.compareUnsigned(RowKeys.getObjectRow(key), firstUncountedRow) < 0;
  }

  private void addUsage(Supplier<byte[]> row, Usage rowUsage, int factor) {
    if (nextUncountedRow == null || isCounted(row.get())) {
      usage = usage.addUsage(rowUsage, factor);
    } else {
      uncountedWrites.add(new UncountedWrite(row.get(), rowUsage, factor));
    }
  }

  private boolean isCounted(byte[] row) {
    return nextUncountedRow == null || Arrays.compareUnsigned(row, nextUncountedRow) < 0;
  }

  private static Usage measureVersion(ObjectRecord version) {
    long size = version.summary().size();
    return version.isCurrentObject() ? new Usage(1, size, 0, 0) : new Usage(0, 0, size, 0);
  }

  private static Usage measurePart(PartRecord part) {
    return new Usage(0, 0, 0, part.summary().size());
  }
}
