package dev.tessera.witness;

import java.util.Arrays;

/**
 * An array of versions, initially 0, that detects faulty memory. Every access verifies the checksum
 * of its block. The checksums are a separate array, so a lost store or a zeroed page is detected
 * too. A caller checks {@link #isCorrupt} after its accesses, and before it uses their results.
 */
final class ChecksummedVersions {
  /** The size of a cache line. */
  private static final int BLOCK_LENGTH = 8;

  /** Not 0, so that zeroing both arrays is detected. */
  private static final int EMPTY_CHECKSUM = 0x5bd1e995;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long[] versions;
  private final int[] checksums;
  private boolean corrupt;

  ChecksummedVersions(int length) {
    this.versions = new long[length];
    this.checksums = new int[Math.ceilDiv(length, BLOCK_LENGTH)];
    Arrays.fill(checksums, EMPTY_CHECKSUM);
  }

  int getLength() {
    return versions.length;
  }

  /** Returns whether any access so far has found a wrong checksum. */
  boolean isCorrupt() {
    return corrupt;
  }

  long getVersion(int index) {
    int block = index / BLOCK_LENGTH;
    if (checksums[block] != computeChecksum(block)) {
      corrupt = true;
    }
    return versions[index];
  }

  void setVersion(int index, long version) {
    replaceVersion(index, getVersion(index), version);
  }

  /** Sets the element at {@code index} to {@code version}, unless it is higher already. */
  void raiseVersion(int index, long version) {
    long previous = getVersion(index);
    if (version > previous) {
      replaceVersion(index, previous, version);
    }
  }

  private void replaceVersion(int index, long previous, long version) {
    checksums[index / BLOCK_LENGTH] += hashElement(index, version) - hashElement(index, previous);
    versions[index] = version;
  }

  private int computeChecksum(int block) {
    int checksum = EMPTY_CHECKSUM;
    int end = Math.min(versions.length, (block + 1) * BLOCK_LENGTH);
    for (int index = block * BLOCK_LENGTH; index < end; index++) {
      checksum += hashElement(index, versions[index]);
    }
    return checksum;
  }

  /**
   * Returns 0 if {@code version} is 0. Uses all 128 bits of the product: the high bits of {@code
   * version} change few of the low 64, so their errors would cancel in a block's sum.
   */
  private static int hashElement(int index, long version) {
    long multiplier = MULTIPLIER + 2L * index;
    return Long.hashCode((version * multiplier) ^ Math.multiplyHigh(version, multiplier));
  }
}
