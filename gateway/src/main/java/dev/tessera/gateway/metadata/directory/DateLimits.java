package dev.tessera.gateway.metadata.directory;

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
public record DateLimits(Map<Integer, GroupStatus> statusesByGroupId) {
  static final DateLimits NONE = new DateLimits(Map.of());

  /** Returns 0 unless an owner of {@code key} has reported a limit. */
  public long getLimitMillis(ObjectKey key) {
    return getMaxLimitMillis(KeyRange.ofKey(key));
  }

  /** Returns the highest limit that an owner of a part of {@code range} has reported, or 0. */
  public long getMaxLimitMillis(KeyRange range) {
    return statusesByGroupId.values().stream()
        .filter(status -> status.record().overlaps(range))
        .mapToLong(GroupStatus::dateLimitMillis)
        .max()
        .orElse(0);
  }

  DateLimits withStatuses(List<GroupStatus> statuses) {
    Map<Integer, GroupStatus> updated = new HashMap<>(statusesByGroupId);
    for (GroupStatus status : statuses) {
      if (status.dateLimitMillis() != 0) {
        updated.put(status.groupId(), status);
      }
    }
    return new DateLimits(updated);
  }
}
