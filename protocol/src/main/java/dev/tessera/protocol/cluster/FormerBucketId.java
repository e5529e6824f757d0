package dev.tessera.protocol.cluster;

/**
 * An ID that a bucket's name has had recently. Groups may still hold records of retries under it.
 *
 * @param expiryMillis the wall clock time after which those records have expired
 */
public record FormerBucketId(long id, long expiryMillis) {
  /** The ID of every name that has no bucket. */
  public static final long MISSING_BUCKET_ID = 0;

  public boolean isExpired(long nowMillis) {
    return expiryMillis < nowMillis;
  }
}
