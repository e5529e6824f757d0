package dev.tessera.s3;

import org.jspecify.annotations.Nullable;

/**
 * Parses the headers by which the AWS SDKs label the attempts of one call. The SDK for Android and
 * older SDKs for PHP use the names that start with {@code aws-}.
 */
public final class SdkHeaders {
  private static final String ATTEMPT_PREFIX = "attempt=";
  private static final int MAX_ATTEMPT_DIGITS = 6;
  private static final int MAX_RETRY_COUNT_DIGITS = 5;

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
    String request = headers.get("amz-sdk-request", "");
    int prefixIndex = request.indexOf(ATTEMPT_PREFIX);
    if (prefixIndex >= 0) {
      int start = prefixIndex + ATTEMPT_PREFIX.length();
      int end = skipDigits(request, start, MAX_ATTEMPT_DIGITS);
      if (end > start) {
        return (int) Decimals.parse(request, start, end);
      }
    }
    // The number of earlier attempts, a slash, and the delay before this one.
    String retry = headers.get("aws-sdk-retry", "");
    int end = skipDigits(retry, 0, MAX_RETRY_COUNT_DIGITS);
    return end > 0 && retry.startsWith("/", end) ? (int) Decimals.parse(retry, 0, end) + 1 : 0;
  }

  private static int skipDigits(String text, int start, int maxCount) {
    int end = start;
    while (end < Math.min(text.length(), start + maxCount)
        && text.charAt(end) >= '0'
        && text.charAt(end) <= '9') {
      end++;
    }
    return end;
  }
}
