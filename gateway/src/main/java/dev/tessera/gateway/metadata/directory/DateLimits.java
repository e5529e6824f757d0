package dev.tessera.gateway.metadata.directory;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The date limits that the groups' leaders have reported. A write that a later read does not return
 * is applied with at least the limit of its key, even after a range move.
 */
public final class DateLimits {
  static final DateLimits NONE = new DateLimits(Map.of());

  private final Map<Integer, GroupStatus> statusesByGroupId;
  private final OwnerIndex owners;

  public DateLimits(Map<Integer, GroupStatus> statusesByGroupId) {
    this(statusesByGroupId, new OwnerIndex(statusesByGroupId.values()));
  }

  private DateLimits(Map<Integer, GroupStatus> statusesByGroupId, OwnerIndex owners) {
    this.statusesByGroupId = statusesByGroupId;
    this.owners = owners;
  }

  /** Returns 0 unless an owner of {@code key} has reported a limit. */
  public long getLimitMillis(ObjectKey key) {
    return getMaxLimitMillis(owners.findOwners(key));
  }

  /** Returns the highest limit that an owner of a part of {@code range} has reported, or 0. */
  public long getMaxLimitMillis(KeyRange range) {
    return getMaxLimitMillis(owners.findOwners(range));
  }

  private long getMaxLimitMillis(List<Integer> groupIds) {
    long limitMillis = 0;
    for (Integer groupId : groupIds) {
      limitMillis =
          Math.max(limitMillis, requireNonNull(statusesByGroupId.get(groupId)).dateLimitMillis());
    }
    return limitMillis;
  }

  DateLimits withStatuses(List<GroupStatus> statuses) {
    Map<Integer, GroupStatus> updated = new HashMap<>(statusesByGroupId);
    boolean hasSameRanges = true;
    for (GroupStatus status : statuses) {
      if (status.dateLimitMillis() != 0) {
        GroupStatus previous = updated.put(status.groupId(), status);
        hasSameRanges &=
            previous != null && previous.record().ranges().equals(status.record().ranges());
      }
    }
    return hasSameRanges ? new DateLimits(updated, owners) : new DateLimits(updated);
  }
}
