package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.Usage;
import dev.tessera.rpc.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's counters. The row, and any of its {@link ChangeIndex}, exists only while one range
 * contains the whole tenant. A tenant without a row is empty, or has not been counted.
 *
 * @param incarnation random, and never 0
 * @param sequence the number of the last change
 * @param purgedSequence the number of the last deletion that was purged
 * @param oldestDeletionMillis at most the time of the oldest stored deletion; 0 if there is none
 * @param nextUncountedRow null once the tenant is counted. Until then, {@code usage} and the
 *     changes cover exactly the object, part and version rows before this one.
 * @param quota a copy of the tenant's quota row, which saves each write a lookup
 */
record TenantRow(
    long incarnation,
    long sequence,
    Usage usage,
    long purgedSequence,
    long oldestDeletionMillis,
    byte @Nullable [] nextUncountedRow,
    @Nullable Quota quota) {
  static final Codec<TenantRow> CODEC = Codec.of(TenantRow.class);

  static @Nullable TenantRow readFrom(KeyValueView view, ObjectKey tenant) {
    byte[] value = view.get(TenantRows.getTenantRow(tenant));
    return value == null ? null : CODEC.decode(value);
  }

  boolean isCounted() {
    return nextUncountedRow == null;
  }

  /** Returns whether the row says nothing that its absence would not, unless markers remain. */
  boolean isUnused() {
    return isCounted() && usage.equals(Usage.NONE) && oldestDeletionMillis == 0 && quota == null;
  }

  /** An empty tenant's position is valid in every incarnation, so its row can be removed. */
  ChangePosition getLastPosition() {
    return usage.objectCount() == 0
        ? ChangePosition.EMPTY
        : new ChangePosition(incarnation, sequence, sequence);
  }
}
