package dev.tessera.protocol.blob;

/**
 * One data directory of a storage node. Wire version 4.
 *
 * @param reason the cause of a fault, or an empty string
 * @param freeBytes what new blobs may use; 0 unless the disk takes new volumes
 * @param volumeCount the volumes that live on it, and the former ones whose blobs it still has
 */
public record DiskReport(
    String directory,
    State state,
    String reason,
    long capacityBytes,
    long freeBytes,
    long liveBytes,
    int volumeCount) {
  /** The order is part of the wire format. */
  public enum State {
    ONLINE,
    FULL,
    DRAINING,
    DRAINED,
    /** Its store is being recovered. */
    OPENING,
    SLOW,
    HUNG,
    FAILED,
    /** The directory is absent, or no longer has the disk's label. */
    MISSING,
    /** The directory has a disk that the node must not use, such as an old copy. */
    REFUSED;

    /** Returns whether the disk needs an operator if the state lasts. */
    public boolean isFault() {
      return compareTo(SLOW) >= 0;
    }
  }
}
