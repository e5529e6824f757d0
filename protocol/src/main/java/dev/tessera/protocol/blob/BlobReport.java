package dev.tessera.protocol.blob;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's blob store, for its heartbeat to the coordinator.
 *
 * @param freeBytes what new blobs may use, after the reserve; 0 when the node rejects writes
 * @param diskBytes the size of the segment files, garbage included
 * @param repairedBytes bytes copied from other replicas since the process started
 * @param corruptBlobCount blobs that failed verification and are not repaired yet. A missing or
 *     incomplete segment counts as one until its records have been verified, and so does one that
 *     was indexed from its footer
 * @param disks empty before wire version 4
 */
public record BlobReport(
    long capacityBytes,
    long freeBytes,
    long diskBytes,
    long repairedBytes,
    int corruptBlobCount,
    List<VolumeReport> volumes,
    List<DiskReport> disks) {
  public BlobReport(
      long capacityBytes,
      long freeBytes,
      long diskBytes,
      long repairedBytes,
      int corruptBlobCount,
      List<VolumeReport> volumes) {
    this(capacityBytes, freeBytes, diskBytes, repairedBytes, corruptBlobCount, volumes, List.of());
  }

  /** Why one replica takes no blobs, whatever the node's other disks do. Wire version 4. */
  public enum StoreFault {
    /** Its disk is full, and another one is not. */
    FULL,
    /** Its disk is slow or offline, and may recover. */
    UNAVAILABLE,
    /** The node has given up the store, and waits to become an incoming replica. */
    LOST,
    /** The node is an incoming replica, and has no disk for the volume. */
    UNPLACED
  }

  /**
   * One volume of which the node is a replica, or with {@code membershipVersion} 0 a former replica
   * whose blobs the current ones have not all confirmed. It is -1 until the node has applied a map.
   * It is also 0 for a stored or referenced volume that a resume has lost.
   *
   * @param unsyncedPeers the node IDs of the other replicas of {@code membershipVersion} that may
   *     hold acknowledged blobs which this node has not copied yet
   * @param corruptCount like {@link BlobReport#corruptBlobCount}, for this volume, and without the
   *     segments that were indexed from footers. It is one higher until the node has ruled out that
   *     an outgoing replica holds a blob that it has lost itself, and until it has checked the
   *     references after a group restart
   * @param lostCount the corrupt blobs of which no live replica has an intact copy, and the deleted
   *     blobs that are still referenced
   * @param fault null before wire version 4
   */
  public record VolumeReport(
      int volumeId,
      int membershipVersion,
      long liveBytes,
      List<Integer> unsyncedPeers,
      long corruptCount,
      long lostCount,
      @Nullable StoreFault fault) {
    public VolumeReport(
        int volumeId,
        int membershipVersion,
        long liveBytes,
        List<Integer> unsyncedPeers,
        long corruptCount,
        long lostCount) {
      this(volumeId, membershipVersion, liveBytes, unsyncedPeers, corruptCount, lostCount, null);
    }

    public VolumeReport withFault(@Nullable StoreFault newFault) {
      return new VolumeReport(
          volumeId, membershipVersion, liveBytes, unsyncedPeers, corruptCount, lostCount, newFault);
    }
  }
}
