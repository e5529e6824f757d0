package dev.tessera.protocol;

import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * The hashes that stand for keys at the witness and in the change log. A collision costs a refill,
 * never a stale response. Key and prefix hashes are non-negative; bucket state hashes are negative.
 */
public final class KeyHashes {
  private KeyHashes() {}

  public static int hashKey(ObjectKey key) {
    return hashBytes(key.bytes(), key.bytes().length);
  }

  /**
   * Hashes the longest prefix of {@code key} that ends in a slash, or its bucket if there is none.
   */
  public static int hashParent(ObjectKey key) {
    return hashBytes(key.bytes(), key.getParentLength());
  }

  /** Hashes the open or closed state of a bucket, on which every read in that bucket depends. */
  public static int hashBucketState(long bucketId) {
    return mixBits(bucketId) | Integer.MIN_VALUE;
  }

  /** Emits the hashes that a write advances: bucket, each prefix that ends in a slash, and key. */
  public static void hashWrite(ObjectKey key, IntConsumer output) {
    byte[] bytes = key.bytes();
    CRC32C checksum = new CRC32C();
    int hashedLength = 0;
    for (int length = ObjectKey.BUCKET_ID_LENGTH; length <= bytes.length; length++) {
      if (length == ObjectKey.BUCKET_ID_LENGTH
          || length == bytes.length
          || bytes[length - 1] == '/') {
        checksum.update(bytes, hashedLength, length - hashedLength);
        hashedLength = length;
        output.accept(mixBits(checksum.getValue()));
      }
    }
  }

  private static int hashBytes(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return mixBits(checksum.getValue());
  }

  /**
   * Multiplicative hashing, because a CRC is linear and sequential names would collide in groups.
   */
  private static int mixBits(long value) {
    return (int) ((value * 0x9e3779b97f4a7c15L) >>> 33);
  }
}
