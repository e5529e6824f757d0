package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the tenants' tables, and what a range move or a forced recovery does to them. All
 * but the counted ranges are ordered by position, so they move like objects.
 */
public final class TenantRows {
  /** By bucket: its {@link CountedRanges}. */
  static final byte COUNTED_RANGES = 'c';

  /** By tenant and sequence: the change of each deleted key. */
  static final byte DELETIONS = 'd';

  /** By tenant and sequence: the change of each current object. */
  static final byte UPDATES = 'e';

  /** By key: where its change is. */
  private static final byte KEY_SEQUENCES = 'k';

  /** By tenant: its own quota, which a forced recovery keeps. */
  private static final byte QUOTAS = 'q';

  /** By tenant: its {@link TenantRow}. */
  private static final byte TENANTS = 't';

  /** Exists from a forced recovery until the end of the import that it has found in progress. */
  private static final byte[] SUSPECT_IMPORT = {'r'};

  private static final List<Byte> DERIVED_TABLES =
      List.of(DELETIONS, UPDATES, KEY_SEQUENCES, TENANTS);
  private static final Codec<Quota> QUOTA_CODEC = Codec.of(Quota.class);

  private TenantRows() {}

  /** Returns the rows that move with {@code range}, in the order of their keys. */
  public static List<RowRange> listRowRanges(KeyRange range) {
    return List.of(
        RowKeys.getBucketRows(COUNTED_RANGES, range),
        RowKeys.getEscapedRows(DELETIONS, range),
        RowKeys.getEscapedRows(UPDATES, range),
        RowKeys.getEscapedRows(KEY_SEQUENCES, range),
        RowKeys.getEscapedRows(QUOTAS, range),
        getTenantRows(range));
  }

  /** Returns whether a tenant in {@code range} has counters or a quota. */
  public static boolean hasRows(KeyRange range, KeyValueView view) {
    return getTenantRows(range).hasRows(view) || getQuotaRows(range).hasRows(view);
  }

  /** Removes the rows of a range that the group does not own, or of a deleted bucket. */
  public static void clearRange(KeyRange range, KeyValueView view, WriteSet changes) {
    deleteRows(RowKeys.getEscapedRows(QUOTAS, range), view, changes);
    deleteDerivedRows(range, view, changes);
  }

  /** Precedes the import of {@code range}, whose rows come from an intact source. */
  public static void beginImport(KeyRange range, KeyValueView view, WriteSet changes) {
    CountedRanges.removeRange(range, view, changes);
    if (view.get(SUSPECT_IMPORT) != null) {
      changes.delete(SUSPECT_IMPORT);
    }
  }

  /**
   * Follows a forced recovery. Clients may have applied changes that it has lost, and the rows of
   * an unfinished copy contradict each other. So every tenant is counted again, in a new
   * incarnation. The rows of {@code importedRange} may still be arriving, and are discarded at its
   * adoption.
   */
  public static void discardCounts(
      List<KeyRange> ranges,
      @Nullable KeyRange importedRange,
      KeyValueView view,
      WriteSet changes) {
    ranges.forEach(range -> deleteDerivedRows(range, view, changes));
    deleteRows(RowKeys.getBucketRows(COUNTED_RANGES, KeyRange.ALL), view, changes);
    // A log from before tenants must replay to the same rows. An import's first chunk has the
    // settings.
    if (importedRange != null && !readSettings(view, importedRange).isEmpty()) {
      changes.put(SUSPECT_IMPORT, new byte[] {1});
    }
  }

  /** Completes {@link #discardCounts} for a range that the group adopts. */
  public static void finishImport(KeyRange range, KeyValueView view, WriteSet changes) {
    if (view.get(SUSPECT_IMPORT) != null) {
      changes.delete(SUSPECT_IMPORT);
      deleteDerivedRows(range, view, changes);
      CountedRanges.removeRange(range, view, changes);
    }
  }

  /** Returns the settings of each bucket with tenants that has a position in {@code range}. */
  public static NavigableMap<Long, TenantSettings> readSettings(KeyValueView view, KeyRange range) {
    NavigableMap<Long, TenantSettings> settingsById = new TreeMap<>();
    RowKeys.getBucketFenceRows(range)
        .forEachRow(
            view,
            (row, value) -> {
              TenantSettings settings = BucketFence.CODEC.decode(value).getSettings().tenants();
              if (settings != null) {
                settingsById.put(ByteBuffer.wrap(row).getLong(1), settings);
              }
            });
    return settingsById;
  }

  static byte[] getTenantRow(ObjectKey tenant) {
    return RowKeys.encodeSuffixed(TENANTS, tenant, 0);
  }

  static RowRange getTenantRows(KeyRange range) {
    return RowKeys.getEscapedRows(TENANTS, range);
  }

  static ObjectKey getTenant(byte[] tenantRow) {
    return RowKeys.getVersionKey(tenantRow);
  }

  static byte[] getKeySequenceRow(ObjectKey key) {
    return RowKeys.encodeSuffixed(KEY_SEQUENCES, key, 0);
  }

  static @Nullable Quota readQuota(KeyValueView view, ObjectKey tenant) {
    byte[] value = view.get(RowKeys.encodeSuffixed(QUOTAS, tenant, 0));
    return value == null ? null : QUOTA_CODEC.decode(value);
  }

  static void saveQuota(ObjectKey tenant, @Nullable Quota quota, WriteSet changes) {
    byte[] row = RowKeys.encodeSuffixed(QUOTAS, tenant, 0);
    if (quota == null) {
      changes.delete(row);
    } else {
      changes.put(row, QUOTA_CODEC.encode(quota));
    }
  }

  static RowRange getQuotaRows(KeyRange range) {
    return RowKeys.getEscapedRows(QUOTAS, range);
  }

  /** Returns the rows that the usage of {@code range} is the sum of, in the order of their keys. */
  static List<RowRange> listCountedRows(KeyRange range) {
    return List.of(
        RowKeys.getObjectRows(range), RowKeys.getPartRows(range), RowKeys.getVersionRows(range));
  }

  static boolean hasCountedRows(KeyValueView view, ObjectKey tenant) {
    return listCountedRows(KeyRange.ofPrefix(tenant)).stream().anyMatch(rows -> rows.hasRows(view));
  }

  private static void deleteDerivedRows(KeyRange range, KeyValueView view, WriteSet changes) {
    DERIVED_TABLES.forEach(
        table -> deleteRows(RowKeys.getEscapedRows(table, range), view, changes));
  }

  /** A range tombstone slows the store's reads, so a group without tenants gets none. */
  private static void deleteRows(RowRange rows, KeyValueView view, WriteSet changes) {
    if (rows.hasRows(view)) {
      changes.deleteRange(rows.start(), rows.end());
    }
  }
}
