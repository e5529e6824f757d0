package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the counters and the changes of the tenants that one batch writes. It reads no row for a
 * bucket without tenants, so earlier logs replay as they did.
 */
public final class TenantChanges {
  /** Counting this many rows, or purging them, takes a few milliseconds. */
  private static final int MAX_BATCH_ROW_COUNT = 1_024;

  private final KeyValueView view;
  private final Context context;
  private final WorkBudget budget;

  private final Map<ObjectKey, PendingTenant> tenants = new LinkedHashMap<>();

  private final Map<ObjectKey, @Nullable Quota> changedQuotas = new LinkedHashMap<>();

  /**
   * What a batch knows of its group.
   *
   * @param outgoingRange the range that a move is copying, or null
   * @param uniqueNumber differs between all batches, also of other groups and of lost histories
   * @param nowMillis the time of deletions; it never falls for a key
   * @param maxReadBytes the batch's read limit, or 0
   */
  public record Context(
      EpochRecord record,
      @Nullable KeyRange outgoingRange,
      long uniqueNumber,
      long nowMillis,
      int maxReadBytes) {}

  public TenantChanges(KeyValueView view, Context context) {
    this.view = view;
    this.context = context;
    // A row has about 100 bytes, so a low read limit also makes the pages short.
    this.budget =
        new WorkBudget(
            context.maxReadBytes == 0
                ? MAX_BATCH_ROW_COUNT
                : Math.clamp(context.maxReadBytes / 100, 1, MAX_BATCH_ROW_COUNT));
  }

  /** Records that a version of {@code key} was added, changed or removed. */
  public void recordVersion(
      TenantSettings settings,
      ObjectKey key,
      @Nullable ObjectRecord before,
      @Nullable ObjectRecord after) {
    PendingTenant tenant = findTenant(settings, key);
    long nowMillis = Math.max(1, context.nowMillis);
    if (tenant != null && before != null) {
      tenant.addVersion(key, before, -1, nowMillis);
    }
    if (tenant != null && after != null) {
      tenant.addVersion(key, after, 1, nowMillis);
    }
  }

  /** Records that a part was added, replaced or removed. */
  public void recordPart(
      TenantSettings settings,
      ObjectKey key,
      String uploadId,
      @Nullable PartRecord before,
      @Nullable PartRecord after) {
    PendingTenant tenant = findTenant(settings, key);
    if (tenant != null && before != null) {
      tenant.addPart(key, uploadId, before, -1);
    }
    if (tenant != null && after != null) {
      tenant.addPart(key, uploadId, after, 1);
    }
  }

  /** Returns whether the tenant of {@code key} would exceed its quota with {@code growthBytes}. */
  public boolean exceedsQuota(TenantSettings settings, ObjectKey key, long growthBytes) {
    PendingTenant tenant = growthBytes > 0 ? findTenant(settings, key) : null;
    if (tenant == null) {
      return false;
    }
    Quota quota = tenant.getQuota() == null ? settings.defaultQuota() : tenant.getQuota();
    return quota != null && growthBytes > quota.bytes() - tenant.getTotalBytes();
  }

  /** Applies a mutation whose key is a tenant, unless the group has other {@code settings}. */
  public MutationStatus applyMutation(@Nullable TenantSettings settings, Mutation mutation) {
    ObjectKey key = mutation.key();
    if (settings == null || !key.equals(settings.findTenant(key))) {
      return MutationStatus.PRECONDITION_FAILED;
    }
    if (mutation instanceof Mutation.SetQuota set) {
      changedQuotas.put(key, set.quota());
    }
    PendingTenant tenant = findTenant(settings, key);
    if (tenant != null) {
      switch (mutation) {
        case Mutation.SetQuota set -> tenant.setQuota(set.quota());
        case Mutation.CountTenant _ -> tenant.countRows(budget);
        case Mutation.PurgeTenant purge -> tenant.requestPurge(purge.beforeMillis());
        default -> throw new IllegalArgumentException("mutation=" + mutation + " is no tenant's");
      }
    }
    return MutationStatus.OK;
  }

  public void saveTo(WriteSet changes) {
    changedQuotas.forEach((tenant, quota) -> TenantRows.saveQuota(tenant, quota, changes));
    tenants.values().forEach(tenant -> tenant.saveTo(changes, budget));
  }

  private @Nullable PendingTenant findTenant(TenantSettings settings, ObjectKey key) {
    ObjectKey prefix = settings.findTenant(key);
    if (prefix == null) {
      return null;
    }
    PendingTenant tenant = tenants.get(prefix);
    if (tenant == null
        && TenantBoundaries.isUndivided(prefix, context.record, context.outgoingRange)) {
      tenant = new PendingTenant(view, prefix, context.uniqueNumber << 1 | 1);
      tenants.put(prefix, tenant);
      if (tenant.isNew()) {
        tenant.countRows(budget);
      }
    }
    return tenant;
  }
}
