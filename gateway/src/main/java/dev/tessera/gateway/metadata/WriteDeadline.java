package dev.tessera.gateway.metadata;

import java.util.Map;

/** The groups' clocks when a request's last byte arrived. A write expires a fixed time later. */
public record WriteDeadline(Map<Integer, Long> groupClocks) {
  /** A group that was unknown then had a clock of at least 0. */
  long getGroupClock(int groupId) {
    return groupClocks.getOrDefault(groupId, 0L);
  }
}
