package dev.tessera.blob.store;

import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Decides whether the disk has room. New blobs leave a reserve for metadata, tombstones and
 * compaction, so that a full node can still delete objects and reclaim their space.
 */
public final class DiskSpace {
  private static final long MIN_RESERVE_BYTES = 512L << 20;
  private static final long MAX_RESERVE_BYTES = 64L << 30;
  private static final int RESERVE_PERCENT = 2;

  /** A full node accepts writes again only with this much room, so that it does not oscillate. */
  private static final long RESUME_BYTES = 8 << 20;

  private final SegmentFiles files;
  private final BlobIndex index;
  private final long maxDiskBytes;
  private final long capacityBytes;
  private final long reserveBytes;
  private volatile LongSupplier metadataCompactionBytes = () -> 0;
  private volatile long usableBytes;
  private volatile boolean full;

  DiskSpace(SegmentFiles files, BlobIndex index, long maxDiskBytes) throws IOException {
    this.files = files;
    this.index = index;
    this.maxDiskBytes = maxDiskBytes;
    long totalBytes = files.getTotalBytes();
    capacityBytes = Math.min(totalBytes, maxDiskBytes);
    reserveBytes =
        Math.clamp(totalBytes / 100 * RESERVE_PERCENT, MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    refreshUsableBytes();
  }

  /** Sets the room that the metadata on this disk needs for its compactions, and no blob takes. */
  public void setMetadataCompactionBytes(LongSupplier supplier) {
    metadataCompactionBytes = supplier;
  }

  /** Asks the file system, which other programs may fill or empty at any time. */
  public void refreshUsableBytes() throws IOException {
    usableBytes = files.getUsableBytes();
    full = computeFreeBytes() < (full ? RESUME_BYTES : 1);
  }

  /** Throws {@code failure} of a write, unless a full disk explains it. */
  void throwUnlessFull(IOException failure) throws IOException {
    refreshUsableBytes();
    if (getFreeBytes() > 0) {
      throw failure;
    }
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns what new blobs could use at the last refresh. */
  public long getFreeBytes() {
    return full ? 0 : Math.max(0, computeFreeBytes());
  }

  /** Returns whether less than 5% of the capacity is free for new blobs. */
  boolean isNearlyFull() {
    return getFreeBytes() < capacityBytes / 20;
  }

  /**
   * Returns whether the copies that compaction makes fit. Metadata takes writes until three
   * quarters of the reserve are left, or half in earlier releases, so the copies must go below
   * that.
   */
  boolean hasRoomForCompaction() {
    return usableBytes > reserveBytes / 4;
  }

  /**
   * Returns whether a corrupt or absent record may be replaced. Unlike a compaction, that may free
   * nothing.
   */
  public boolean hasRoomForRepair() {
    return hasRoomForCompaction()
        && usableBytes - metadataCompactionBytes.getAsLong() > MIN_RESERVE_BYTES / 4;
  }

  private long computeFreeBytes() {
    long keptBytes =
        Math.max(reserveBytes, MIN_RESERVE_BYTES + metadataCompactionBytes.getAsLong());
    return Math.min(usableBytes - keptBytes, maxDiskBytes - index.getDiskBytes());
  }
}
