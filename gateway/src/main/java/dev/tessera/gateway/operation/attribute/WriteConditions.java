package dev.tessera.gateway.operation.attribute;

import dev.tessera.protocol.metadata.Condition;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import org.jspecify.annotations.Nullable;

/** Turns conditional headers into a condition that is evaluated atomically with the commit. */
public final class WriteConditions {
  /** Above the length of any stored entity tag, which is an MD5 digest and a part count. */
  private static final int MAX_ETAG_LENGTH = 64;

  private WriteConditions() {}

  public static Condition parseCondition(S3Request request) {
    String ifMatch = request.getHeader(HttpHeaderNames.IF_MATCH);
    String ifNoneMatch = request.getHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (ifNoneMatch != null && !ifNoneMatch.equals("*")) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("A write supports only If-None-Match: *.");
    }
    return createCondition(ifMatch, ifNoneMatch != null);
  }

  public static Condition createCondition(@Nullable String ifMatch, boolean ifAbsent) {
    if (ifMatch != null && ifMatch.contains(",")) {
      throw S3Error.NOT_IMPLEMENTED.withMessage(
          "A write supports only one entity tag in If-Match.");
    }
    return ifMatch == null && !ifAbsent
        ? Condition.NONE
        : new Condition(
            ifMatch == null ? null : truncateEtag(Preconditions.unquote(ifMatch)), ifAbsent);
  }

  /**
   * A longer entity tag matches no object, and neither does its prefix, which a log entry holds.
   */
  private static String truncateEtag(String etag) {
    return etag.substring(0, Math.min(etag.length(), MAX_ETAG_LENGTH));
  }
}
