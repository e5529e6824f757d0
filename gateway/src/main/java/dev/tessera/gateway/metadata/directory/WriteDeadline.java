package dev.tessera.gateway.metadata.directory;

import dev.tessera.gateway.hedge.HedgePolicy;
import java.util.Map;

/**
 * The clocks as last observed when a request's last byte arrived. The write cannot commit after its
 * group's deadline, and is not sent after the local one.
 */
public record WriteDeadline(Map<Integer, Long> groupClocks, long localClockMillis) {

  /** A group that was unknown then had a clock of at least 0. */
  public long getGroupClock(int groupId) {
    return groupClocks.getOrDefault(groupId, 0L);
  }

  public long getLocalDeadlineMillis() {
    return localClockMillis + HedgePolicy.WRITE_TIMEOUT_MILLIS;
  }
}
