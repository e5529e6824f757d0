package dev.tessera.blob.store;

/**
 * The index row of a volume.
 *
 * @param membershipVersion writes under a lower version are rejected
 * @param removed whether that membership excludes this node
 * @param corruptCount the blobs whose record is corrupt or missing
 * @param lostCount those of {@code corruptCount} of which no live replica had an intact copy
 * @param sweptGeneration the watermark: each stored blob below it has been found referenced, so the
 *     garbage queue will delete it. It is 0 until all groups have back references
 */
public record VolumeState(
    int id,
    int membershipVersion,
    boolean removed,
    long liveBytes,
    long blobCount,
    long corruptCount,
    long lostCount,
    int sweptGeneration) {

  static VolumeState createEmpty(int id, int membershipVersion, boolean removed) {
    return new VolumeState(id, membershipVersion, removed, 0, 0, 0, 0, 0);
  }

  VolumeState withMembership(int version, boolean excluded) {
    return new VolumeState(
        id, version, excluded, liveBytes, blobCount, corruptCount, lostCount, sweptGeneration);
  }

  VolumeState withSweptGeneration(int generation) {
    return new VolumeState(
        id, membershipVersion, removed, liveBytes, blobCount, corruptCount, lostCount, generation);
  }

  VolumeState addCounts(long byteDelta, int blobDelta, int corruptDelta, int lostDelta) {
    return new VolumeState(
        id,
        membershipVersion,
        removed,
        liveBytes + byteDelta,
        blobCount + blobDelta,
        corruptCount + corruptDelta,
        lostCount + lostDelta,
        sweptGeneration);
  }
}
