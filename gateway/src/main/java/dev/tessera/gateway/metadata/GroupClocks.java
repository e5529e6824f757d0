package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups' clocks, as this gateway has observed them. They fix the deadlines of writes.
 *
 * <p>A gap in a clock means that the gateway was paused or cut off. A request in a socket buffer
 * may then be so old that its client has retried elsewhere and deleted the object since. The
 * gateway therefore closes its connections before it uses the new time. A request that it reads
 * first gets a deadline that has already passed.
 *
 * <p>The local clock is observed in the same way. The groups' clocks cover a pause in which the
 * local clock froze, and the local clock covers one in which the groups had no leader.
 */
final class GroupClocks {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupClocks.class);
  private static final long MAX_STEP_MILLIS = 3_000;

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<?>> closeConnections;
  private volatile WriteDeadline current;
  private boolean closing;

  GroupClocks(Scheduler scheduler, Supplier<CompletableFuture<?>> closeConnections) {
    this.scheduler = scheduler;
    this.closeConnections = closeConnections;
    this.current = new WriteDeadline(Map.of(), scheduler.getMillis());
  }

  /** Callable from any thread. */
  WriteDeadline getCurrent() {
    return current;
  }

  void observeClocks(List<GroupStatus> statuses) {
    if (closing) {
      return;
    }
    Map<Integer, Long> clocks = new HashMap<>(current.groupClocks());
    long nowMillis = scheduler.getMillis();
    long stepMillis = nowMillis - current.localClockMillis();
    for (GroupStatus status : statuses) {
      Long previous = clocks.get(status.groupId());
      // A first observation may come from a replica that is catching up, so it waits for one that
      // has.
      if (previous != null || status.confirming()) {
        stepMillis = Math.max(stepMillis, previous == null ? 0 : status.clockMillis() - previous);
        clocks.merge(status.groupId(), status.clockMillis(), Math::max);
      }
    }
    WriteDeadline observed = new WriteDeadline(clocks, nowMillis);
    if (stepMillis <= MAX_STEP_MILLIS) {
      current = observed;
      return;
    }
    LOGGER.warn(
        "Closing all client connections, because a clock moved by stepMillis={}", stepMillis);
    closing = true;
    Futures.onCompleteAsync(
        closeConnections.get().thenApply(_ -> observed),
        scheduler,
        clocksAfterGap -> {
          current = clocksAfterGap;
          closing = false;
        },
        failure -> {
          LOGGER.error("Closing the client connections failed", failure);
          closing = false;
        });
  }
}
