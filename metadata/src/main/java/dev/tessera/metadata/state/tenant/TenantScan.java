package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the work that one bucket's tenants need, for the leader. It reads a snapshot, one bounded
 * page at a time.
 *
 * @param outgoingRange the range that a move is copying, or null
 */
public record TenantScan(
    KeyValueView view,
    EpochRecord record,
    @Nullable KeyRange outgoingRange,
    long bucketId,
    TenantSettings settings) {
  private static final int MAX_PAGE_MUTATION_COUNT = 256;
  private static final int MAX_PAGE_SEEK_COUNT = 512;
  private static final int MAX_PAGE_ROW_COUNT = 8_192;

  /**
   * One page of a scan.
   *
   * @param passed the start of the scanned range, which needs none of the {@code mutations}
   */
  public record Page(KeyRange passed, List<Mutation> mutations) {}

  /** Returns the group's parts of the bucket, in key order. */
  public List<KeyRange> listOwnedRanges() {
    return record.ranges().stream()
        .map(owned -> owned.range().intersect(KeyRange.ofBucket(bucketId)))
        .filter(range -> !range.isEmpty())
        .toList();
  }

  /** Returns the group's part of a tenant that starts in another range, or null. */
  public @Nullable KeyRange findDetachedPart() {
    for (KeyRange range : listOwnedRanges()) {
      ObjectKey tenant = settings.findTenant(range.start());
      if (tenant != null && !tenant.equals(range.start())) {
        return range.intersect(KeyRange.ofPrefix(tenant));
      }
    }
    return null;
  }

  /** Returns the owned parts that are not counted, without the tenants that a boundary divides. */
  public List<KeyRange> listUncountedRanges() {
    List<ObjectKey> boundaries = new ArrayList<>();
    listOwnedRanges().forEach(range -> boundaries.addAll(List.of(range.start(), range.end())));
    if (outgoingRange != null) {
      boundaries.addAll(List.of(outgoingRange.start(), outgoingRange.end()));
    }
    List<KeyRange> excluded = new ArrayList<>(CountedRanges.readFrom(view, bucketId).ranges());
    for (ObjectKey boundary : boundaries) {
      ObjectKey tenant = settings.findTenant(boundary);
      if (tenant != null && !tenant.equals(boundary)) {
        excluded.add(KeyRange.ofPrefix(tenant));
      }
    }
    return KeyRange.subtractAll(listOwnedRanges(), excluded);
  }

  /** Finds the first tenants to count in {@code range}, one of {@link #listUncountedRanges}. */
  public Page findUncountedTenants(KeyRange range) {
    List<Mutation> mutations = new ArrayList<>();
    ObjectKey position = range.start();
    try (KeyFinder keys = new KeyFinder(view, range)) {
      for (int count = 0;
          count < MAX_PAGE_SEEK_COUNT
              && mutations.size() < MAX_PAGE_MUTATION_COUNT
              && position.isBefore(range.end());
          count++) {
        ObjectKey key = keys.findNextKey(position);
        ObjectKey tenant = settings.findTenant(key);
        if (!key.isBefore(range.end())) {
          position = range.end();
        } else if (tenant == null) {
          position = key.getSuccessor();
        } else {
          TenantRow row = TenantRow.readFrom(view, tenant);
          if (row == null || !row.isCounted()) {
            mutations.add(new Mutation.CountTenant(tenant));
          }
          position = tenant.getPrefixEnd();
        }
      }
    }
    return createPage(range, position, mutations);
  }

  /** Finds the first tenants in {@code range} with a deletion before {@code beforeMillis}. */
  public Page findPurgeableTenants(KeyRange range, long beforeMillis) {
    List<Mutation> mutations = new ArrayList<>();
    try (KeyValueView.Cursor cursor = TenantRows.getTenantRows(range).openCursor(view)) {
      for (int count = 0; cursor.isValid(); cursor.next(), count++) {
        ObjectKey tenant = TenantRows.getTenant(cursor.getKey());
        if (count == MAX_PAGE_ROW_COUNT || mutations.size() == MAX_PAGE_MUTATION_COUNT) {
          return createPage(range, tenant, mutations);
        }
        TenantRow row = TenantRow.CODEC.decode(cursor.getValue());
        if ((row.oldestDeletionMillis() != 0 && row.oldestDeletionMillis() < beforeMillis)
            || (row.isUnused() && !TenantRows.hasCountedRows(view, tenant))) {
          mutations.add(new Mutation.PurgeTenant(tenant, beforeMillis));
        }
      }
    }
    return createPage(range, range.end(), mutations);
  }

  /** A mutation may do only a part of its work, so the next page starts at the first one. */
  private static Page createPage(KeyRange range, ObjectKey end, List<Mutation> mutations) {
    KeyRange passed =
        range.intersect(
            new KeyRange(range.start(), mutations.isEmpty() ? end : mutations.getFirst().key()));
    return new Page(passed, mutations);
  }

  /** Finds the keys that have an object, a version or a part, and the tenants with a row. */
  private static final class KeyFinder implements AutoCloseable {
    private record Table(
        Function<KeyRange, RowKeys.RowRange> getRows, Function<byte[], ObjectKey> getKey) {}

    private static final List<Table> TABLES =
        List.of(
            new Table(RowKeys::getObjectRows, RowKeys::getObjectKey),
            new Table(RowKeys::getPartRows, RowKeys::getPartKey),
            new Table(RowKeys::getVersionRows, RowKeys::getVersionKey),
            new Table(TenantRows::getQuotaRows, TenantRows::getTenant),
            new Table(TenantRows::getTenantRows, TenantRows::getTenant));

    private final List<KeyValueView.Cursor> cursors;

    KeyFinder(KeyValueView view, KeyRange range) {
      cursors = TABLES.stream().map(table -> table.getRows.apply(range).openCursor(view)).toList();
    }

    /** Returns the first key from {@code position}, which never falls, or {@link ObjectKey#MAX}. */
    ObjectKey findNextKey(ObjectKey position) {
      ObjectKey first = ObjectKey.MAX;
      for (int index = 0; index < cursors.size(); index++) {
        KeyValueView.Cursor cursor = cursors.get(index);
        Table table = TABLES.get(index);
        if (cursor.isValid() && table.getKey.apply(cursor.getKey()).isBefore(position)) {
          cursor.seek(table.getRows.apply(KeyRange.ofKey(position)).start());
        }
        ObjectKey key = cursor.isValid() ? table.getKey.apply(cursor.getKey()) : ObjectKey.MAX;
        first = key.isBefore(first) ? key : first;
      }
      return first;
    }

    @Override
    public void close() {
      cursors.forEach(KeyValueView.Cursor::close);
    }
  }
}
