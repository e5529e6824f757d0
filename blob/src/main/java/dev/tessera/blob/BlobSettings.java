package dev.tessera.blob;

import dev.tessera.protocol.blob.BlobRpc;
import java.time.Duration;

/**
 * The limits and rates of a storage node's blob service.
 *
 * @param cacheBytes off-heap memory for recently written small blobs
 * @param maxDiskBytes the size of the segment files above which new blobs are rejected
 * @param segmentBytes the length at which a segment is sealed
 * @param repairBytesPerSecond the rate at which this node copies blobs from other replicas
 * @param scrubBytesPerSecond the rate of the scrubber, and that of rewrites for the layout
 * @param scrubIntervalMillis the pause between two passes of the scrubber
 * @param orphanIntervalMillis the shortest pause between two rounds of orphan collection
 * @param graceMillis how long collection waits for the leases of transfers in progress
 */
public record BlobSettings(
    long cacheBytes,
    long maxDiskBytes,
    int segmentBytes,
    long repairBytesPerSecond,
    long scrubBytesPerSecond,
    long scrubIntervalMillis,
    long orphanIntervalMillis,
    long graceMillis) {
  public static final BlobSettings DEFAULTS =
      new BlobSettings(
          256 << 20,
          Long.MAX_VALUE,
          64 << 20,
          128 << 20,
          32 << 20,
          Duration.ofDays(1).toMillis(),
          Duration.ofMinutes(5).toMillis(),
          3 * BlobRpc.LEASE_RENEWAL_MILLIS);
}
