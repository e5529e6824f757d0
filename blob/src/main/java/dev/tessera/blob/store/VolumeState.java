package dev.tessera.blob.store;

/**
 * The index row of a volume.
 *
 * @param membershipVersion writes under a lower version are rejected
 * @param removed whether that membership excludes this node
 */
public record VolumeState(
    int id, int membershipVersion, boolean removed, long liveBytes, long blobCount) {}
