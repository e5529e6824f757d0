package dev.tessera.protocol.cluster;

import dev.tessera.protocol.metadata.CallRetention;
import dev.tessera.rpc.WireVersions;
import java.time.Duration;

/**
 * The erasure deadline, and how far the cluster has met it (docs/erasure.md). Each time is a wall
 * clock time, or 0 if nothing is known. Needs wire version 4.
 *
 * @param cleanedBeforeMillis no row of the coordinators names anything that was removed before it
 * @param auditedBeforeMillis every store has compared its blobs with their references since then
 * @param erasedBeforeMillis no file of any node holds anything that was removed before it
 * @param formationMillis nothing was removed before it; 0 in a cluster that has been upgraded
 */
public record ErasureState(
    long deadlineMillis,
    long cleanedBeforeMillis,
    long auditedBeforeMillis,
    long erasedBeforeMillis,
    long formationMillis) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  public static final ErasureState INITIAL =
      new ErasureState(Duration.ofDays(30).toMillis(), 0, 0, 0);

  /**
   * 6 hours. A call's row names its key, and stays for up to 1.5 times {@link CallRetention}. It
   * cannot go earlier, because a retry could then apply twice.
   */
  public static final long MIN_DEADLINE_MILLIS = CallRetention.MILLIS * 72 / 7;

  public static final long MAX_DEADLINE_MILLIS = Duration.ofDays(3650).toMillis();

  private static final int PERIODS_PER_DEADLINE = 30;
  private static final int MIN_PERIODS_PER_DEADLINE = 4;
  private static final int AUDITS_PER_DEADLINE = 3;

  /** A short deadline keeps this period while it can, because each period rewrites all metadata. */
  private static final long PREFERRED_MIN_PERIOD_MILLIS = Duration.ofHours(6).toMillis();

  public ErasureState(
      long deadlineMillis,
      long cleanedBeforeMillis,
      long auditedBeforeMillis,
      long erasedBeforeMillis) {
    this(deadlineMillis, cleanedBeforeMillis, auditedBeforeMillis, erasedBeforeMillis, 0);
  }

  /** Returns the interval between two passes of the erasure. */
  public long computePeriodMillis() {
    return Math.max(
        deadlineMillis / PERIODS_PER_DEADLINE,
        Math.min(deadlineMillis / MIN_PERIODS_PER_DEADLINE, PREFERRED_MIN_PERIOD_MILLIS));
  }

  /**
   * Returns how long a row may name something that has been removed. That leaves one period until
   * the next pass starts, and one for its work.
   */
  public long computeRetentionMillis() {
    return deadlineMillis - 2 * computePeriodMillis();
  }

  /** Returns the interval between two comparisons of all blobs with their references. */
  public long computeAuditPeriodMillis() {
    return deadlineMillis / AUDITS_PER_DEADLINE;
  }

  /** Returns the time up to which a pass at {@code nowMillis} erases. It rises once a period. */
  public long computeCutoffMillis(long nowMillis) {
    long periodMillis = computePeriodMillis();
    return Math.max(0, nowMillis - computeRetentionMillis()) / periodMillis * periodMillis;
  }
}
