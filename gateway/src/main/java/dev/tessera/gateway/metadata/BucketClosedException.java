package dev.tessera.gateway.metadata;

/**
 * The bucket ID is closed in the owning group. Only the coordinator knows whether it is deleted.
 */
public final class BucketClosedException extends RuntimeException {
  public BucketClosedException(long bucketId) {
    super("bucketId=" + Long.toHexString(bucketId) + " is closed", null, false, false);
  }
}
