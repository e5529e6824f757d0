package dev.tessera.protocol.cluster;

/**
 * An ID that a bucket's name has had recently. Groups may still hold records of retries under it.
 *
 * @param baseVersion the version of the state to which it was added
 * @param dateMillis the latest date that an object under this or an earlier ID of the name can have
 *     had; 0 before wire version 3
 */
public record FormerBucketId(long id, long baseVersion, long dateMillis) {
  /** The ID of every name that has no bucket. */
  public static final long MISSING_BUCKET_ID = 0;

  /** While this name lists {@link #MISSING_BUCKET_ID}, each new bucket gets that former ID. */
  public static final String ANY_NAME = "";

  /** No valid bucket name. Its only entry never expires, and has the latest expired date. */
  public static final String EXPIRED_NAME = "/";

  public FormerBucketId(long id, long baseVersion) {
    this(id, baseVersion, 0);
  }
}
