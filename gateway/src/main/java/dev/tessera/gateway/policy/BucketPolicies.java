package dev.tessera.gateway.policy;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.rpc.netty.ThrottledLog;
import dev.tessera.s3.S3Exception;
import org.jspecify.annotations.Nullable;

/** The policies in effect, each parsed once for a state of its bucket. Thread-safe. */
public final class BucketPolicies {
  private static final ThrottledLog LOG = new ThrottledLog(BucketPolicies.class);

  /** Weak keys are compared by identity, and leave with the cluster state that holds them. */
  private static final LoadingCache<Bucket, BucketPolicy> POLICIES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(BucketPolicies::loadPolicy);

  private BucketPolicies() {}

  /**
   * Returns the policy of {@code bucket}, without the statements that its public access block ends.
   */
  public static BucketPolicy getEffectivePolicy(@Nullable Bucket bucket) {
    return bucket == null || bucket.findDocument(BucketPolicy.DOCUMENT_NAME) == null
        ? BucketPolicy.EMPTY
        : POLICIES.get(bucket);
  }

  /** A stored document that does not parse may have denied anything. */
  private static BucketPolicy loadPolicy(Bucket bucket) {
    try {
      BucketPolicy policy =
          BucketPolicy.parse(
              String.valueOf(bucket.findDocument(BucketPolicy.DOCUMENT_NAME)), bucket.name());
      PublicAccessBlock block = PublicAccessBlock.findInBucket(bucket);
      return block != null && block.restrictsPublicBuckets()
          ? policy.withoutPublicAccess()
          : policy;
    } catch (S3Exception e) {
      LOG.warn("Denying all requests, because the policy of bucket={} is invalid", bucket.name());
      return BucketPolicy.DENY_ALL;
    }
  }
}
