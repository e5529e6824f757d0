package dev.tessera.blob.store;

/**
 * The index row of a volume.
 *
 * @param membershipVersion writes under a lower version are rejected
 * @param removed whether that membership excludes this node
 * @param corruptCount the blobs whose record is corrupt or missing
 * @param lostCount those of {@code corruptCount} of which no live replica had an intact copy
 */
public record VolumeState(
    int id,
    int membershipVersion,
    boolean removed,
    long liveBytes,
    long blobCount,
    long corruptCount,
    long lostCount) {
  VolumeState withMembership(int version, boolean excluded) {
    return new VolumeState(id, version, excluded, liveBytes, blobCount, corruptCount, lostCount);
  }

  VolumeState addCounts(long byteDelta, int blobDelta, int corruptDelta, int lostDelta) {
    return new VolumeState(
        id,
        membershipVersion,
        removed,
        liveBytes + byteDelta,
        blobCount + blobDelta,
        corruptCount + corruptDelta,
        lostCount + lostDelta);
  }
}
