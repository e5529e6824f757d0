package dev.tessera.metadata.leader;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A time that the wall clocks of a majority of the group's replicas have reached. One clock that is
 * ahead cannot raise it, so retention periods and lifecycle rules are compared with it.
 */
final class MajorityClock {
  private static final long POLL_PERIOD_MILLIS = 500;
  private static final long POLL_TIMEOUT_MILLIS = 2_000;

  private final LeaderTerm term;
  private long majorityMillis;

  /** The time of that reading, on the scheduler's clock. */
  private long readingMillis;

  MajorityClock(LeaderTerm term) {
    this.term = term;
  }

  /**
   * Returns 0 until a majority has responded in this term. Between polls, the time advances only as
   * far as both the wall clock and the monotonic clock of this node do.
   */
  long getMinMillis() {
    return majorityMillis == 0
        ? 0
        : extrapolate(
            majorityMillis, term.getMillis() - readingMillis, term.getNode().wallClock().millis());
  }

  static long extrapolate(long majorityMillis, long elapsedMillis, long localMillis) {
    return majorityMillis
        + Math.clamp(
            Math.min(elapsedMillis, localMillis - majorityMillis), 0, 2 * POLL_PERIOD_MILLIS);
  }

  /** Returns the highest time that a majority of {@code replicaCount} clocks has reached, or 0. */
  static long findMajorityReading(List<Long> readings, int replicaCount) {
    return readings.stream()
        .sorted(Comparator.reverseOrder())
        .skip(replicaCount / 2)
        .findFirst()
        .orElse(0L);
  }

  /** Polls the replicas for the rest of the term. */
  void pollReplicas() {
    List<NodeRef> replicas = term.getState().record().fenceSet();

    List<Long> readings = new ArrayList<>();
    for (NodeRef replica : replicas) {
      Futures.onComplete(
          term.call(
              replica.address(), ReplicaRpc.READ_WALL_CLOCK, Empty.INSTANCE, POLL_TIMEOUT_MILLIS),
          reading -> {
            readings.add(reading.millis());
            long reachedMillis = findMajorityReading(readings, replicas.size());
            if (reachedMillis != 0) {
              majorityMillis = reachedMillis;
              readingMillis = term.getMillis();
            }
          },
          _ -> {});
    }
    term.schedule(POLL_PERIOD_MILLIS, this::pollReplicas);
  }
}
