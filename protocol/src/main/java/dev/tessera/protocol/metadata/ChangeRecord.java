package dev.tessera.protocol.metadata;

import java.util.Arrays;

/**
 * One record of a group's change log: the hashes that consecutive batches up to {@code version}
 * advanced, or none for an {@code Open}.
 *
 * @param previousVersion the version of the preceding record, by which a reader detects a gap
 * @param batchEnds where the hashes of each batch but the last end. The batches have consecutive
 *     versions. Without them, {@code version} is still an upper bound for every hash
 */
public record ChangeRecord(long version, long previousVersion, int[] hashes, int[] batchEnds) {
  /** Creates the record of one batch. */
  public static ChangeRecord of(long version, long previousVersion, int... hashes) {
    return new ChangeRecord(version, previousVersion, hashes, new int[0]);
  }

  /** Returns this record with one more batch, whose version is {@code version + 1}. */
  public ChangeRecord appendBatch(int[] batchHashes) {
    int[] mergedHashes = Arrays.copyOf(hashes, hashes.length + batchHashes.length);
    System.arraycopy(batchHashes, 0, mergedHashes, hashes.length, batchHashes.length);
    int[] mergedEnds = Arrays.copyOf(batchEnds, batchEnds.length + 1);
    mergedEnds[batchEnds.length] = hashes.length;
    return new ChangeRecord(version + 1, previousVersion, mergedHashes, mergedEnds);
  }
}
