package dev.tessera.raft.jraft;

import java.time.Duration;

/**
 * The sizes and periods of a {@link JraftHost}.
 *
 * @param memoryBudgetBytes native memory for the block cache and the memtables of all replicas
 * @param snapshotLogBytes log growth that triggers a snapshot; the log holds about twice as much
 * @param maxRetainedLogBytes log growth that triggers one even while a follower is catching up
 * @param snapshotInterval the age at which a snapshot is replaced after any log growth. A snapshot
 *     pins table files, so an old one keeps deleted rows on disk
 * @param idlePeriod the time without load after which a replica shrinks its files
 * @param minFreeBytes the disk counts as full below this plus the room for compactions, or below
 *     1.5% of its size up to 48 GiB
 * @param scrubPeriod the pause between checksum passes over a replica's files, and between
 *     comparisons of its rows
 */
public record RaftSettings(
    long memoryBudgetBytes,
    long snapshotLogBytes,
    long maxRetainedLogBytes,
    Duration snapshotInterval,
    Duration idlePeriod,
    long minFreeBytes,
    Duration scrubPeriod) {
  public static final Duration DEFAULT_SNAPSHOT_INTERVAL = Duration.ofMinutes(10);

  /** Tests of whole clusters shorten this. */
  private static final Duration SCRUB_PERIOD =
      Duration.ofMillis(
          Long.getLong("tessera.test.scrubPeriodMillis", Duration.ofHours(6).toMillis()));

  public static RaftSettings of(long memoryBudgetBytes, Duration snapshotInterval) {
    return new RaftSettings(
        memoryBudgetBytes,
        128L << 20,
        4L << 30,
        snapshotInterval,
        Duration.ofSeconds(30),
        384L << 20,
        SCRUB_PERIOD);
  }

  int getSegmentBytes() {
    return Math.toIntExact(snapshotLogBytes / 8);
  }
}
