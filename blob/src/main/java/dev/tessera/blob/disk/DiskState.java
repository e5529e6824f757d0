package dev.tessera.blob.disk;

import java.util.Map;

/**
 * What {@link VolumePlacement} knows of one disk.
 *
 * @param freeBytes the room for new blobs
 * @param copies by volume ID; empty unless its store is open
 */
public record DiskState(Health health, long freeBytes, Map<Integer, Copy> copies) {
  public enum Health {
    ONLINE,
    /** Slow, being opened, or offline for less than the timeout. It keeps its volumes. */
    IMPAIRED,
    TIMED_OUT
  }

  /**
   * The blobs of one volume on the disk.
   *
   * @param removedVersion the membership under which they are being handed over, or 0
   * @param lacksRoom whether the disk has been full for a while, and the copy is incomplete
   */
  public record Copy(long liveBytes, int removedVersion, boolean lacksRoom) {
    public static final Copy NONE = new Copy(0, 0, false);
  }

  Copy getCopy(int volumeId) {
    return copies.getOrDefault(volumeId, Copy.NONE);
  }
}
