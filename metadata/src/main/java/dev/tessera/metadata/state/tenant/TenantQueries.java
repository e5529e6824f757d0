package dev.tessera.metadata.state.tenant;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.TenantUsage;
import dev.tessera.protocol.tenant.Usage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves the queries about tenants from one snapshot.
 *
 * @param settings those of the queried bucket
 */
public record TenantQueries(
    KeyValueView view, EpochRecord record, @Nullable TenantSettings settings) {
  private static final QueryResult UNCOUNTED = new QueryResult.Uncounted();

  /** The result changes only in a batch that advances the tenant's marker, so it is cacheable. */
  public QueryResult getLastChange(Query.GetLastChange query) {
    TenantRow row = findCountedRow(query.key());
    return row == null ? UNCOUNTED : new QueryResult.LastChange(row.getLastPosition());
  }

  public QueryResult listChanges(Query.ListChanges query) {
    TenantRow row = findCountedRow(query.tenant());
    if (row == null) {
      return UNCOUNTED;
    }
    ChangePosition position = query.position();
    if (position.equals(ChangePosition.EMPTY)) {
      position = new ChangePosition(row.incarnation(), 0, row.sequence());
    } else if (position.incarnation() != row.incarnation()
        || position.deletionSequence() < row.purgedSequence()
        || position.deletionSequence() > row.sequence()) {
      return new QueryResult.ChangesExpired();
    }
    return new ChangeIndex(view, query.tenant())
        .readPage(row, position, query.keyPrefix(), query.maxEntries());
  }

  public QueryResult listUsage(Query.ListUsage query) {
    KeyRange range = query.range();
    if (settings == null) {
      return UNCOUNTED;
    }
    if (range.equals(KeyRange.ofKey(range.start())) && isTenant(range.start())) {
      TenantRow row = findCountedRow(range.start());
      return row == null
          ? UNCOUNTED
          : new QueryResult.UsageSegment(List.of(getUsage(range.start(), row)), range.end());
    }
    if (!CountedRanges.readFrom(view, range.start().getBucketId())
        .listUncountedParts(range)
        .isEmpty()) {
      return UNCOUNTED;
    }
    List<TenantUsage> entries = new ArrayList<>();
    try (KeyValueView.Cursor cursor = TenantRows.getTenantRows(range).openCursor(view)) {
      for (; cursor.isValid() && entries.size() < query.maxEntries(); cursor.next()) {
        TenantRow row = TenantRow.CODEC.decode(cursor.getValue());
        if (!row.isCounted()) {
          return UNCOUNTED;
        }
        entries.add(getUsage(TenantRows.getTenant(cursor.getKey()), row));
      }
    }
    return new QueryResult.UsageSegment(entries, range.end());
  }

  /** Checks a write to {@code key} that would add {@code growthBytes} to its tenant's usage. */
  public QueryResult checkQuota(ObjectKey key, long growthBytes) {
    ObjectKey tenant = settings == null ? null : settings.findTenant(key);
    TenantRow row = tenant == null ? null : findCountedRow(tenant);
    if (tenant == null || row == null || growthBytes <= 0) {
      return new QueryResult.QuotaCheck(false);
    }
    Quota quota = getUsage(tenant, row).quota();
    return new QueryResult.QuotaCheck(
        quota != null && growthBytes > quota.bytes() - row.usage().getTotalBytes());
  }

  private TenantUsage getUsage(ObjectKey tenant, TenantRow row) {
    return new TenantUsage(
        tenant,
        row.usage(),
        row.quota() == null ? requireNonNull(settings).defaultQuota() : row.quota());
  }

  private boolean isTenant(ObjectKey position) {
    return settings != null && position.equals(settings.findTenant(position));
  }

  /** An empty tenant needs no stored row. */
  private @Nullable TenantRow findCountedRow(ObjectKey tenant) {
    if (!isTenant(tenant) || !record.ownsRange(KeyRange.ofPrefix(tenant))) {
      return null;
    }
    TenantRow row = TenantRow.readFrom(view, tenant);
    if (row != null) {
      return row.isCounted() ? row : null;
    }
    return TenantRows.hasCountedRows(view, tenant)
        ? null
        : new TenantRow(0, 0, Usage.NONE, 0, 0, null, TenantRows.readQuota(view, tenant));
  }
}
