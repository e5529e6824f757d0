package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.object.DateRange;
import dev.tessera.protocol.object.LostDates;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a group knows about dates that clients may have, and that none of its rows shows.
 *
 * @param deletedMillis the latest date of a deleted object that has no row of dates
 * @param lostDates those of this group's restarts, and of the groups from which it adopted ranges
 * @param jumpStartMillis the date limit before its last series of jumps
 * @param jumpEndMillis the date limit after its last jump
 * @param lagMillis how far the log's last time is behind the limit, after the clocks were set back
 */
public record DateHistory(
    long deletedMillis,
    List<LostDates> lostDates,
    long jumpStartMillis,
    long jumpEndMillis,
    long lagMillis) {
  static final DateHistory NONE = new DateHistory(0, List.of(), 0, 0, 0);

  /** A larger step of the date limit shows that the leader was paused, or that there was none. */
  private static final long MAX_STEP_MILLIS = 5_000;

  /** Above the time for which a deposed leader appends entries, and a delayed write can commit. */
  private static final long JUMP_DURATION_MILLIS = 30_000;

  /**
   * Returns a time that precedes the date of every write that a log with the date limit {@code
   * limitMillis} lacks. A deposed leader that resumes after a pause appends entries with the
   * current time, and a restart commits them. So a recent jump of the limit does not count.
   */
  public long computeLossStartMillis(long limitMillis) {
    long endMillis = Math.min(getStableLimitMillis(limitMillis), limitMillis - lagMillis);
    return Math.max(0, endMillis - DateConflicts.RECENT_MILLIS);
  }

  private long getStableLimitMillis(long limitMillis) {
    return limitMillis - jumpEndMillis < JUMP_DURATION_MILLIS ? jumpStartMillis : limitMillis;
  }

  /** {@code newLimitMillis} is the time of a log entry, or 0 if it has none. */
  DateHistory recordLimitStep(long limitMillis, long newLimitMillis) {
    long stepMillis = newLimitMillis - limitMillis;
    if (stepMillis > MAX_STEP_MILLIS) {
      return new DateHistory(
          deletedMillis, lostDates, getStableLimitMillis(limitMillis), newLimitMillis, 0);
    }
    long newLagMillis = -stepMillis > MAX_STEP_MILLIS ? -stepMillis : 0;
    return newLimitMillis == 0 || newLagMillis == lagMillis
        ? this
        : new DateHistory(deletedMillis, lostDates, jumpStartMillis, jumpEndMillis, newLagMillis);
  }

  /** Ignores a date far ahead of {@code limitMillis}, which one wrong clock has given an object. */
  DateHistory addDeletedDates(DateRange dates, long limitMillis) {
    return isFarAhead(dates, limitMillis)
        ? this
        : raiseDeletedMillis(dates.selectMillis(limitMillis));
  }

  static boolean isFarAhead(DateRange dates, long limitMillis) {
    return dates.minMillis() > limitMillis + DateConflicts.RECENT_MILLIS;
  }

  DateHistory raiseDeletedMillis(long millis) {
    return millis > deletedMillis
        ? new DateHistory(millis, lostDates, jumpStartMillis, jumpEndMillis, lagMillis)
        : this;
  }

  /**
   * Extends the lost dates from before {@code beforeMillis} to whole buckets, because their ranges
   * may name removed keys. That only makes some more objects of those seconds count as modified.
   */
  DateHistory widenLostDates(long beforeMillis) {
    return new DateHistory(
        deletedMillis,
        lostDates.stream()
            .map(dates -> dates.startMillis() < beforeMillis ? dates.widenToBuckets() : dates)
            .distinct()
            .toList(),
        jumpStartMillis,
        jumpEndMillis,
        lagMillis);
  }

  /** Adds {@code added}, and keeps only the lost dates that overlap one of {@code ranges}. */
  DateHistory mergeLostDates(List<LostDates> added, List<KeyRange> ranges) {
    return new DateHistory(
        deletedMillis,
        Stream.concat(lostDates.stream(), added.stream())
            .filter(dates -> ranges.stream().anyMatch(dates.range()::overlaps))
            .distinct()
            .toList(),
        jumpStartMillis,
        jumpEndMillis,
        lagMillis);
  }
}
