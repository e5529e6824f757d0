package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.raft.jraft.storage.VerifyingSnapshotStorage;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica takes a snapshot, which lets JRaft drop the log below the previous one.
 */
final class SnapshotTrigger {
  private static final long FULL_DISK_SNAPSHOT_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A log that grows by less than this in one idle period is idle. */
  private static final long MAX_IDLE_GROWTH_BYTES = 256 << 10;

  /**
   * One flushes the deletions, and a later one releases the tables that compaction has replaced.
   */
  private static final int SNAPSHOTS_AFTER_LOAD = 3;

  private final NodeImpl node;
  private final SegmentLog log;
  private final StateMachineDriver<?> driver;
  private final Followers followers;
  private final VerifyingSnapshotStorage storage;
  private final ReplicaEraser eraser;
  private final RaftSettings settings;
  private volatile boolean saving;
  private long lastSnapshotNanos = System.nanoTime();
  private long periodStartNanos;
  private long periodStartIndex;
  private int remainingIdleSnapshots;

  SnapshotTrigger(
      NodeImpl node,
      SegmentLog log,
      StateMachineDriver<?> driver,
      Followers followers,
      VerifyingSnapshotStorage storage,
      ReplicaEraser eraser,
      RaftSettings settings) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    this.followers = followers;
    this.storage = storage;
    this.eraser = eraser;
    this.settings = settings;
    startPeriod();
  }

  /** With {@code hasUnverifiedCopy}, a leader keeps its log for a voter that is down too. */
  void takeSnapshotIfDue(DiskHealth.Condition disk, boolean hasUnverifiedCopy) {
    if (saving) {
      return;
    }
    long snapshotIndex = driver.getSnapshotIndex();
    boolean isErasing =
        eraser.takeSnapshotRequest() && !isLogKept(snapshotIndex, hasUnverifiedCopy);
    // Without new entries, JRaft takes no snapshot and drops the log below the current one.
    if (isIdleSnapshotDue(disk.full())
        || isErasing
        || (isDue(snapshotIndex, disk.full(), hasUnverifiedCopy)
            && node.getLastAppliedLogIndex() > snapshotIndex)) {
      // A failed snapshot would stop the replica, which could not reopen without space.
      if (disk.exhausted() || (disk.full() && !storage.canCreateDirectory())) {
        return;
      }
      saving = true;
      lastSnapshotNanos = System.nanoTime();
      node.snapshot(_ -> saving = false);
    }
  }

  /** Returns true at the end of an idle period, while snapshots can return space to the disk. */
  private boolean isIdleSnapshotDue(boolean diskFull) {
    boolean busy = log.countBytesAfter(periodStartIndex) > MAX_IDLE_GROWTH_BYTES;
    // On a full disk, the spare segments are what lets deletions commit.
    if (busy || diskFull) {
      log.setIdle(false);
      remainingIdleSnapshots = busy ? SNAPSHOTS_AFTER_LOAD : remainingIdleSnapshots;
      startPeriod();
      return false;
    }
    if (System.nanoTime() - periodStartNanos < settings.idlePeriod().toNanos()) {
      return false;
    }
    long idleSinceIndex = periodStartIndex;
    startPeriod();
    if (remainingIdleSnapshots == 0 && log.countFileBytes() <= SegmentLog.MAX_IDLE_FILE_BYTES) {
      return false;
    }
    if (driver.getLeaderTerm() != 0 && isLogNeeded(idleSinceIndex)) {
      return false;
    }
    remainingIdleSnapshots = Math.max(0, remainingIdleSnapshots - 1);
    log.setIdle(true);
    return true;
  }

  /** A voter that is down will catch up sooner from the log than from a copy of the whole group. */
  private boolean isLogNeeded(long index) {
    return followers.isAnyBehind(index)
        || driver.getVoters().stream()
            .anyMatch(voter ->
                !voter.equals(driver.getLeader()) && followers.findFollower(voter) == null);
  }

  private void startPeriod() {
    periodStartNanos = System.nanoTime();
    periodStartIndex = log.getLastIndex();
  }

  private boolean isDue(long snapshotIndex, boolean diskFull, boolean hasUnverifiedCopy) {
    long logBytes = log.countBytesAfter(snapshotIndex);
    long ageNanos = logBytes == 0 ? 0 : System.nanoTime() - lastSnapshotNanos;
    if (diskFull) {
      // The log then cycles through the few segments that it already has.
      return logBytes >= settings.getSegmentBytes() || ageNanos > FULL_DISK_SNAPSHOT_AGE_NANOS;
    }
    if (logBytes < settings.snapshotLogBytes()
        && ageNanos < settings.snapshotInterval().toNanos()) {
      return false;
    }
    return logBytes >= settings.maxRetainedLogBytes()
        || !isLogKept(snapshotIndex, hasUnverifiedCopy);
  }

  private boolean isLogKept(long snapshotIndex, boolean hasUnverifiedCopy) {
    // Under steady writes, a follower that needs one snapshot after another would never catch up.
    // Beside an unverified copy, a snapshot would replace the last rows that are not the leader's.
    return driver.getLeaderTerm() != 0
        && (hasUnverifiedCopy ? isLogNeeded(snapshotIndex) : followers.isAnyBehind(snapshotIndex));
  }
}
