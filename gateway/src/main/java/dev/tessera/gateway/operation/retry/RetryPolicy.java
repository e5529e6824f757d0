package dev.tessera.gateway.operation.retry;

import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what must precede the error response to a write. Any error but 500 and 503 promises that
 * the SDK call has not applied and will not. So the gateway must first look for an attempt that has
 * applied, and fence those that are still on their way.
 */
public final class RetryPolicy {
  /** An SDK without attempt numbers may retry these 4xx errors. */
  private static final Set<S3Error> RETRIED_ERRORS =
      EnumSet.of(S3Error.REQUEST_TIMEOUT, S3Error.EXPIRED_TOKEN);

  /**
   * The errors of a whole DeleteObjects that also hold for its earlier attempts: they had the same
   * document, or the operation has looked for them in the bucket's predecessors.
   */
  private static final Set<S3Error> FINAL_BATCH_ERRORS =
      EnumSet.of(S3Error.MALFORMED_XML, S3Error.NO_SUCH_BUCKET);

  private static final Set<Operation> BUCKET_CHANGES =
      EnumSet.of(
          Operation.CREATE_BUCKET,
          Operation.DELETE_BUCKET,
          Operation.PUT_BUCKET_VERSIONING,
          Operation.PUT_OBJECT_LOCK_CONFIGURATION,
          Operation.PUT_BUCKET_LIFECYCLE_CONFIGURATION,
          Operation.DELETE_BUCKET_LIFECYCLE,
          Operation.PUT_BUCKET_TENANTS,
          Operation.PUT_BUCKET_POLICY,
          Operation.DELETE_BUCKET_POLICY,
          Operation.PUT_PUBLIC_ACCESS_BLOCK,
          Operation.DELETE_PUBLIC_ACCESS_BLOCK,
          Operation.PUT_BUCKET_CORS,
          Operation.DELETE_BUCKET_CORS);

  private RetryPolicy() {}

  /** What the signature of a request has proved. */
  public enum Credentials {
    /** Nothing, so the request's call row cannot be found. */
    UNPROVEN,
    VALID,
    /** It is that of a session or an access key that has ended while call rows are retained. */
    ENDED
  }

  /**
   * The error of a request, or of one entry of a DeleteObjects.
   *
   * @param operation null unless the request names an operation and a possible bucket
   * @param isConnected whether the client may still receive the error
   */
  public record Rejection(
      S3Error error,
      @Nullable Operation operation,
      boolean isBatchEntry,
      Credentials credentials,
      boolean isConnected) {
    boolean isWholeBatch() {
      return operation == Operation.DELETE_OBJECTS && !isBatchEntry;
    }
  }

  /** What precedes the error. A step that finds an applied attempt turns the error into a 503. */
  public enum Step {
    NONE,
    /** The error becomes a 503, which promises nothing, and leaves no record. */
    WITHHOLD,
    /**
     * Looks for an applied attempt and fences lower attempt numbers, within the caller's budget.
     */
    CHECK,
    /** The same without the budget. */
    CHECK_UNMETERED,
    /** Like {@link #CHECK}, but also fences the repetitions of this attempt. */
    RECORD,
    /** The same without the budget. */
    RECORD_UNMETERED
  }

  public static boolean isBucketChange(@Nullable Operation operation) {
    return BUCKET_CHANGES.contains(operation);
  }

  /** Returns the step for the call's row at the rejected key. */
  public static Step selectStep(ClientProfile client, Rejection rejection) {
    S3Error error = rejection.error;
    int status = error.getStatus();
    boolean isRetry = client.isNumberedRetry();
    if (!client.mayHaveOtherAttempts() || status == 500 || status == 503) {
      return Step.NONE;
    } else if (rejection.credentials == Credentials.UNPROVEN) {
      // This gateway may not know a key that has signed an earlier attempt.
      return isRetry && error == S3Error.INVALID_ACCESS_KEY_ID ? Step.WITHHOLD : Step.NONE;
    } else if (rejection.operation == null || !rejection.isConnected) {
      // A record would abort the repetition that follows a closed connection.
      return Step.NONE;
    } else if (rejection.credentials == Credentials.ENDED) {
      // A repetition has the same credentials, and a retry with a new token must apply.
      return Step.CHECK;
    } else if (RETRIED_ERRORS.contains(error) && client.ignoresAttemptNumbers()) {
      // The SDK retries this error, and its retries equal repetitions.
      return Step.WITHHOLD;
    } else if (rejection.isBatchEntry) {
      // One record for the whole response fences the repetitions.
      return isRetry || status == 403
          ? Step.CHECK
          : status == 404 ? Step.CHECK_UNMETERED : Step.NONE;
    } else if (isRetry) {
      return Step.RECORD;
    } else if (isStoredByGroup(rejection)) {
      return Step.NONE;
    }
    // Only a caller that could also store rows by its writes gets these.
    return status == 404 || status == 412 || status == 507 || error == S3Error.QUOTA_EXCEEDED
        ? Step.RECORD_UNMETERED
        : Step.RECORD;
  }

  /**
   * Returns whether the rows of an earlier attempt may be at the keys in the body of a
   * DeleteObjects, which the step has not checked. The error then needs those checks, or else
   * becomes a 503.
   */
  public static boolean hasUncheckedEntries(ClientProfile client, Rejection rejection) {
    // A repetition has the same bytes, so only its rights can differ from those of its original.
    return rejection.isWholeBatch()
        && (client.isNumberedRetry()
            ? !FINAL_BATCH_ERRORS.contains(rejection.error)
            : rejection.credentials == Credentials.ENDED || rejection.error.getStatus() == 403);
  }

  /** Returns whether the error is a failed condition, which its group has recorded. */
  private static boolean isStoredByGroup(Rejection rejection) {
    return rejection.error.getStatus() == 412
        && (rejection.operation == Operation.PUT_OBJECT
            || rejection.operation == Operation.COMPLETE_MULTIPART_UPLOAD);
  }
}
