package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.policy.BucketPolicies;
import dev.tessera.gateway.policy.Effect;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.s3.Operation;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;

/**
 * The reads of current objects that only a bucket's policy allows. Their denials all look alike, so
 * that they reveal neither a bucket nor a key.
 */
final class PublicReads {
  private PublicReads() {}

  /**
   * Returns whether the policy of the request's bucket allows it, and then marks it as public. Only
   * the local copy of the bucket is used, so unsigned requests put no load on the coordinators.
   */
  static boolean tryAuthorize(Request request, Action action) {
    S3Request head = request.head;
    Bucket bucket = request.findBucket(head.bucket());
    if (bucket == null
        || (request.operation != Operation.GET_OBJECT && request.operation != Operation.HEAD_OBJECT)
        || BucketPolicies.getEffectivePolicy(bucket)
                .evaluateAction(
                    action, head.bucket(), head.key(), new ActionContext(request, action))
            != Effect.ALLOW) {
      return false;
    }
    for (QueryParameter parameter : head.query()) {
      if (parameter.name().startsWith("response-")) {
        throw S3Error.INVALID_REQUEST.withMessage(
            "A read that only the bucket's policy allows cannot override response headers.");
      }
    }
    request.publicBucketId = bucket.id();
    return true;
  }

  /**
   * Throws if the policy of a deleted bucket has allowed a read of its successor {@code bucket}.
   */
  static void checkBucket(Request request, Bucket bucket) {
    if (request.isPublicRead() && request.publicBucketId != bucket.id()) {
      throw createDenial(request);
    }
  }

  /** Returns the error to send for {@code failure}. */
  static Throwable maskFailure(Request request, Throwable failure) {
    return request.isPublicRead()
            && (Failures.hasError(failure, S3Error.NO_SUCH_KEY)
                || Failures.hasError(failure, S3Error.NO_SUCH_BUCKET))
        ? createDenial(request)
        : failure;
  }

  private static S3Exception createDenial(Request request) {
    return Authorizer.createDenial(request, Action.GET_OBJECT, request.head.bucket());
  }
}
