package dev.tessera.gateway.metadata.directory;

import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups' clocks, as this gateway has observed them. They fix the deadlines of writes.
 *
 * <p>A gap in a clock means that the gateway was paused or cut off. A request in a socket buffer
 * may then be so old that its client has retried elsewhere and deleted the object since. The
 * gateway therefore closes its connections after it has observed the new time and before it uses
 * it. A request that it reads first gets a deadline that has already passed.
 *
 * <p>The local clock is observed in the same way. The groups' clocks cover a pause in which the
 * local clock froze, and the local clock covers one in which the groups had no leader.
 *
 * <p>Each group reports the same gap separately. The gateway keeps the old time until all of them
 * have reported, so that it closes its connections once. That delay does not affect safety.
 */
final class GroupClocks {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupClocks.class);
  private static final long MAX_STEP_MILLIS = 3_000;

  /** The longest wait for the other groups after a gap. Their deadlines shrink by this time. */
  private static final long MAX_GAP_WAIT_MILLIS = 2_000;

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<?>> closeConnections;
  private volatile WriteDeadline current;

  /** Ahead of {@code current} from a gap until the connections are closed. */
  private WriteDeadline observed;

  /** After a gap, the groups whose clock has not advanced since. */
  private final Set<Integer> awaitedGroupIds = new HashSet<>();

  private State state = State.FOLLOWING;
  private long gapMillis;

  private enum State {
    FOLLOWING,
    AWAITING_GROUPS,
    CLOSING
  }

  GroupClocks(Scheduler scheduler, Supplier<CompletableFuture<?>> closeConnections) {
    this.scheduler = scheduler;
    this.closeConnections = closeConnections;
    this.current = new WriteDeadline(Map.of(), scheduler.getMillis());
    this.observed = current;
  }

  /** Callable from any thread. */
  WriteDeadline getCurrent() {
    return current;
  }

  void observeClocks(List<GroupStatus> statuses) {
    if (state == State.CLOSING) {
      return;
    }
    Map<Integer, Long> previousClocks = observed.groupClocks();
    Map<Integer, Long> clocks = new HashMap<>(previousClocks);
    long nowMillis = scheduler.getMillis();
    long stepMillis = nowMillis - observed.localClockMillis();
    for (GroupStatus status : statuses) {
      Long previous = previousClocks.get(status.groupId());
      // A first observation from a replica that is catching up would cause a gap later.
      if (previous != null || status.confirming()) {
        stepMillis = Math.max(stepMillis, previous == null ? 0 : status.clockMillis() - previous);
        clocks.merge(status.groupId(), status.clockMillis(), Math::max);
      }
    }
    observed = new WriteDeadline(clocks, nowMillis);
    if (state == State.FOLLOWING) {
      if (stepMillis <= MAX_STEP_MILLIS) {
        current = observed;
        return;
      }
      LOGGER.warn(
          "Closing all client connections, because a clock moved by stepMillis={}", stepMillis);
      state = State.AWAITING_GROUPS;
      gapMillis = nowMillis;
      awaitedGroupIds.addAll(previousClocks.keySet());
    }
    awaitedGroupIds.removeIf(
        groupId -> !Objects.equals(clocks.get(groupId), previousClocks.get(groupId)));
    if (awaitedGroupIds.isEmpty() || nowMillis - gapMillis >= MAX_GAP_WAIT_MILLIS) {
      closeConnectionsAndAdvance();
    }
  }

  private void closeConnectionsAndAdvance() {
    state = State.CLOSING;
    awaitedGroupIds.clear();
    Futures.onCompleteAsync(
        closeConnections.get(),
        scheduler,
        _ -> {
          current = observed;
          state = State.FOLLOWING;
        },
        failure -> {
          LOGGER.error("Closing the client connections failed", failure);
          state = State.AWAITING_GROUPS;
        });
  }
}
