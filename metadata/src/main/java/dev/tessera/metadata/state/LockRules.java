package dev.tessera.metadata.state;

import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.Retention;
import org.jspecify.annotations.Nullable;

/**
 * Decides what object lock allows.
 *
 * @param minWallClockMillis a time that a majority of the replicas' clocks has reached, or 0
 */
record LockRules(long minWallClockMillis) {
  MutationStatus checkRemoval(ObjectLock lock, boolean bypassesGovernance) {
    return lock.legalHold() == ObjectLock.LegalHold.ON
        ? MutationStatus.OBJECT_LOCKED
        : checkRetentionChange(lock, null, bypassesGovernance);
  }

  /** A retention can always be extended in its mode. Any other change is like its removal. */
  MutationStatus checkRetentionChange(
      ObjectLock lock, @Nullable Retention next, boolean bypassesGovernance) {
    Retention current = lock.retention();
    if (current == null
        || !lock.isRetainedAt(minWallClockMillis)
        || (bypassesGovernance && current.mode() == Retention.Mode.GOVERNANCE)
        || (next != null
            && next.mode() == current.mode()
            && next.retainUntilMillis() >= current.retainUntilMillis())) {
      return MutationStatus.OK;
    }
    return minWallClockMillis == 0 ? MutationStatus.CLOCK_UNKNOWN : MutationStatus.OBJECT_LOCKED;
  }

  /** Returns {@code object} with the bucket's default retention, unless it has its own. */
  ObjectRecord applyDefault(
      ObjectRecord object, BucketSettings.@Nullable DefaultRetention bucketDefault) {
    ObjectLock lock = object.getLock();
    if (bucketDefault == null || lock.retention() != null || object.isDeleteMarker()) {
      return object;
    }
    long startMillis = Math.max(object.summary().lastModifiedMillis(), minWallClockMillis);
    return object.withLock(
        new ObjectLock(bucketDefault.createRetention(startMillis), lock.legalHold()));
  }
}
