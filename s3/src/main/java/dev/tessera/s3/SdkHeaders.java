package dev.tessera.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the headers by which the AWS SDKs label the attempts of one call. The SDK for Android and
 * older SDKs for PHP use the names that start with {@code aws-}.
 */
public final class SdkHeaders {
  private static final Pattern ATTEMPT = Pattern.compile("attempt=([0-9]{1,6})");

  /** The number of earlier attempts, and the delay before this one. */
  private static final Pattern RETRY_COUNT = Pattern.compile("([0-9]{1,5})/");

  private SdkHeaders() {}

  public static @Nullable String findInvocationId(RequestHeaders headers) {
    String id = headers.get("amz-sdk-invocation-id");
    return id != null ? id : headers.get("aws-sdk-invocation-id");
  }

  /** Counts from 1. Returns 0 without an invocation ID or an attempt number. */
  public static int parseAttemptNumber(RequestHeaders headers) {
    if (findInvocationId(headers) == null) {
      return 0;
    }
    Matcher attempt = ATTEMPT.matcher(headers.get("amz-sdk-request", ""));
    if (attempt.find()) {
      return Integer.parseInt(attempt.group(1));
    }
    Matcher retryCount = RETRY_COUNT.matcher(headers.get("aws-sdk-retry", ""));
    return retryCount.lookingAt() ? Integer.parseInt(retryCount.group(1)) + 1 : 0;
  }
}
