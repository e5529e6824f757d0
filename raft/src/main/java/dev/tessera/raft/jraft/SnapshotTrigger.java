package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tessera.raft.log.SegmentLog;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica takes a snapshot, which lets JRaft drop the log below the previous one.
 */
final class SnapshotTrigger {
  private static final long FULL_DISK_SNAPSHOT_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeImpl node;
  private final SegmentLog log;
  private final StateMachineDriver<?> driver;
  private final Followers followers;
  private final RaftSettings settings;
  private volatile boolean saving;
  private long lastSnapshotNanos = System.nanoTime();

  SnapshotTrigger(
      NodeImpl node,
      SegmentLog log,
      StateMachineDriver<?> driver,
      Followers followers,
      RaftSettings settings) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    this.followers = followers;
    this.settings = settings;
  }

  void takeSnapshotIfDue(boolean diskFull) {
    long snapshotIndex = driver.getSnapshotIndex();
    if (!saving
        && isDue(snapshotIndex, diskFull)
        && node.getLastAppliedLogIndex() > snapshotIndex) {
      saving = true;
      lastSnapshotNanos = System.nanoTime();
      node.snapshot(_ -> saving = false);
    }
  }

  private boolean isDue(long snapshotIndex, boolean diskFull) {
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
    // Under steady writes, a follower that needs one snapshot after another would never catch up.
    return driver.getLeaderTerm() == 0
        || logBytes >= settings.maxRetainedLogBytes()
        || !followers.isAnyBehind(snapshotIndex);
  }
}
