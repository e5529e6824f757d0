package dev.tessera.metadata.leader.term;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A time that the wall clocks of a majority of the group's replicas have reached. One clock that is
 * ahead cannot raise it, so retention periods and lifecycle rules are compared with it. One clock
 * that is behind can lower it while a replica is down, so a period starts at it only after {@link
 * #isAgreed}.
 */
public final class MajorityClock {
  private static final long POLL_PERIOD_MILLIS = 500;
  private static final long POLL_TIMEOUT_MILLIS = 2_000;

  /** Covers the clocks of a cluster whose status is healthy, and the duration of a poll. */
  public static final long MAX_DISAGREEMENT_MILLIS = 5_000;

  private static final long AGREEMENT_LIFETIME_MILLIS = POLL_PERIOD_MILLIS + POLL_TIMEOUT_MILLIS;

  private final LeaderTerm term;
  private long majorityMillis;

  /** The time of that reading, on the scheduler's clock. */
  private long readingMillis;

  /** The start of the last poll whose readings agreed, on the scheduler's clock. */
  private long agreedPollMillis = Long.MIN_VALUE;

  /** The last agreed time, or the date limit at the term's start, minus the scheduler's clock. */
  private long dateLimitOffsetMillis;

  public MajorityClock(LeaderTerm term) {
    this.term = term;
    this.dateLimitOffsetMillis = term.getState().dateLimitMillis() - term.getMillis();
  }

  /**
   * Returns the time for the group's date limit. While no majority agrees, the monotonic clock
   * continues it, as it continues the time with which gateways date writes. Returns 0 during a
   * restart, for which the limit must show the end of the surviving log.
   */
  public long getDateLimitMillis() {
    if (term.isRestarting()) {
      return 0;
    }
    return isAgreed()
        ? getMinMillis()
        : Math.max(getMinMillis(), term.getMillis() + dateLimitOffsetMillis);
  }

  /**
   * Returns 0 until a majority has responded in this term. Between polls, the time advances only as
   * far as both the wall clock and the monotonic clock of this node do.
   */
  public long getMinMillis() {
    return majorityMillis == 0
        ? 0
        : extrapolate(
            majorityMillis, term.getMillis() - readingMillis, term.getNode().wallClock().millis());
  }

  /**
   * Returns whether a majority of the clocks has recently agreed with {@link #getMinMillis}. From
   * then on, that falls only if a majority agrees on a lower time.
   */
  public boolean isAgreed() {
    return agreedPollMillis >= term.getMillis() - AGREEMENT_LIFETIME_MILLIS;
  }

  static long extrapolate(long majorityMillis, long elapsedMillis, long localMillis) {
    return majorityMillis
        + Math.clamp(
            Math.min(elapsedMillis, localMillis - majorityMillis), 0, 2 * POLL_PERIOD_MILLIS);
  }

  /** Returns the highest time that a majority of {@code replicaCount} clocks has reached, or 0. */
  public static long findMajorityReading(List<Long> readings, int replicaCount) {
    return readings.stream()
        .sorted(Comparator.reverseOrder())
        .skip(replicaCount / 2)
        .findFirst()
        .orElse(0L);
  }

  /** Polls the replicas for the rest of the term. */
  public void pollReplicas() {
    List<NodeRef> replicas = term.getState().record().fenceSet();

    List<Long> readings = new ArrayList<>();
    long pollMillis = term.getMillis();
    for (NodeRef replica : replicas) {
      Futures.onComplete(
          term.call(
              replica.address(), ReplicaRpc.READ_WALL_CLOCK, Empty.INSTANCE, POLL_TIMEOUT_MILLIS),
          reading -> {
            readings.add(reading.millis());
            recordReadings(readings, replicas.size(), pollMillis);
          },
          _ -> {});
    }
    term.schedule(POLL_PERIOD_MILLIS, this::pollReplicas);
  }

  private void recordReadings(List<Long> readings, int replicaCount, long pollMillis) {
    long reachedMillis = findMajorityReading(readings, replicaCount);
    if (reachedMillis == 0 || pollMillis < agreedPollMillis) {
      return;
    }
    long notAheadCount =
        readings.stream()
            .filter(millis -> millis <= reachedMillis + MAX_DISAGREEMENT_MILLIS)
            .count();
    boolean agreed = notAheadCount > replicaCount / 2;
    if (agreed) {
      agreedPollMillis = pollMillis;
      dateLimitOffsetMillis = reachedMillis - term.getMillis();
    }
    if (agreed || reachedMillis > majorityMillis) {
      majorityMillis = reachedMillis;
      readingMillis = term.getMillis();
    }
  }
}
