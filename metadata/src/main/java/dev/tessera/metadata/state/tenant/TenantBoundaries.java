package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps range boundaries out of tenants. A group starts no move that would divide a tenant, and
 * counts none that a boundary or an earlier move divides. So a counted tenant stays in one range.
 */
public final class TenantBoundaries {
  private TenantBoundaries() {}

  /** Returns the last position at or before {@code position} that divides no tenant. */
  public static ObjectKey alignBoundary(KeyValueView view, ObjectKey position) {
    TenantSettings settings =
        position.bytes().length <= ObjectKey.BUCKET_ID_LENGTH
            ? null
            : BucketFence.readFrom(view, position.getBucketId()).getSettings().tenants();
    return settings == null ? position : settings.alignBoundary(position);
  }

  /**
   * Returns {@code range}, a part of one of {@code ownedRanges}, with each new boundary at the
   * start of its tenant. The result may be empty.
   */
  public static KeyRange alignRange(KeyValueView view, KeyRange range, List<KeyRange> ownedRanges) {
    for (KeyRange owned : ownedRanges) {
      if (owned.contains(range.start()) && !owned.end().isBefore(range.end())) {
        return owned.intersect(
            new KeyRange(
                alignBoundary(view, range.start()),
                range.end().equals(owned.end()) ? range.end() : alignBoundary(view, range.end())));
      }
    }
    return range;
  }

  /** Returns whether a move of {@code range} would put a new boundary inside a tenant. */
  public static boolean dividesTenant(KeyValueView view, KeyRange range, EpochRecord record) {
    return !alignRange(view, range, record.ranges().stream().map(OwnedRange::range).toList())
        .equals(range);
  }

  /** Returns whether one range has all of {@code tenant}, also after the group's outgoing move. */
  static boolean isUndivided(
      ObjectKey tenant, EpochRecord record, @Nullable KeyRange outgoingRange) {
    KeyRange range = KeyRange.ofPrefix(tenant);
    return record.ownsRange(range)
        && (outgoingRange == null
            || !outgoingRange.overlaps(range)
            || outgoingRange.intersect(range).equals(range));
  }
}
