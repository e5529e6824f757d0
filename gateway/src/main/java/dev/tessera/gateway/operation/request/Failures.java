package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.blob.BlobMissingException;
import dev.tessera.gateway.blob.StorageFullException;
import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ReadAbandonedException;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.netty.ThrottledLog;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps every failure and result to an S3 error. An unknown outcome is 503, never 404. */
public final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);
  private static final ThrottledLog MISSING_BLOB_LOG = new ThrottledLog(Failures.class);
  private static final ThrottledLog ABORTED_REQUEST_LOG = new ThrottledLog(Failures.class);
  private static final ThrottledLog DEFECT_LOG = new ThrottledLog(Failures.class);

  private Failures() {}

  public static S3Exception toS3Exception(Throwable failure, String requestId) {
    return switch (Futures.unwrap(failure)) {
      case S3Exception exception -> exception;
      case RpcException exception when exception.getCode() == RpcException.Code.OVERLOADED ->
          createSlowDown();
      case RpcException exception -> {
        LOGGER.debug("requestId={} failed: {}", requestId, exception.toString());
        yield createUnavailable(
            "The cluster did not complete the request (" + exception.getCode() + ").");
      }
      case ReadAbandonedException _ ->
          S3Error.REQUEST_TIMEOUT.withMessage("The connection closed during the read.");
      case CallAppliedException _ ->
          S3Error.SERVICE_UNAVAILABLE.withMessage(
              "An earlier attempt of this call was applied, but its response is lost.");
      case BucketClosedException _ -> createUnavailable("The bucket is being deleted.");
      case BlobMissingException exception -> {
        MISSING_BLOB_LOG.warn("requestId={} failed: {}", requestId, exception.toString());
        yield createUnavailable("No replica of the object's bytes is readable.");
      }
      case StorageFullException _ ->
          S3Error.INSUFFICIENT_STORAGE.withMessage("No volume has free space.");
      case Throwable defect -> {
        logDefect(defect, requestId);
        yield S3Error.INTERNAL_ERROR.withMessage("See the gateway's log.");
      }
    };
  }

  /** Logs {@code failure}, which closed a connection instead of becoming an error response. */
  public static void logAbortedRequest(Throwable failure, String requestId) {
    ABORTED_REQUEST_LOG.warn(
        "Closed the connection of requestId={}: {}",
        requestId,
        toS3Exception(failure, requestId).getDetail());
  }

  public static void logDefect(Throwable defect, String requestId) {
    DEFECT_LOG.error("requestId={} failed unexpectedly", requestId, defect);
  }

  /** Throws unless {@code status} is {@code OK}. */
  public static void checkStatus(MutationStatus status) {
    switch (status) {
      case OK -> {}
      case CALL_APPLIED -> throw new CallAppliedException();
      case CONTENT_REQUIRED -> throw new ContentRequiredException();
      case PRECONDITION_FAILED -> throw Preconditions.createFailure();
      case NO_SUCH_KEY -> throw createNoSuchKey();
      case NO_SUCH_UPLOAD -> throw createNoSuchUpload();
      case NO_SUCH_VERSION -> throw createNoSuchVersion();
      case DELETE_MARKER -> throw createDeleteMarkerError();
      case OBJECT_LOCKED ->
          throw S3Error.ACCESS_DENIED.withMessage("Object lock protects the version.");
      case OVERWRITE_DENIED ->
          throw S3Error.ACCESS_DENIED.withMessage("The write would destroy a version.");
      case LOCK_NOT_ENABLED ->
          throw S3Error.INVALID_REQUEST.withMessage("The bucket has no object lock configuration.");
      case INVALID_PART ->
          throw S3Error.INVALID_PART.withMessage("A part was replaced during the completion.");
      case SOURCE_CHANGED -> throw createUnavailable("The object was changed during the copy.");
      case OVERTAKEN ->
          throw createUnavailable("The write was delayed, and could have undone a later one.");
      case STORAGE_FULL ->
          throw S3Error.INSUFFICIENT_STORAGE.withMessage("The disk of a metadata replica is full.");
      case QUOTA_EXCEEDED ->
          throw S3Error.QUOTA_EXCEEDED.withMessage("The write would exceed the tenant's quota.");
      case BUCKET_NOT_EMPTY ->
          throw S3Error.BUCKET_NOT_EMPTY.withMessage("The bucket is not empty.");
      case ATTEMPT_ABORTED,
          BUCKET_CLOSED,
          WRONG_RANGE,
          STALE_STAMP,
          BATCH_FULL,
          GENERATION_FENCED,
          CLOCK_UNKNOWN ->
          throw createUnavailable("The write was not committed (" + status + ").");
    }
  }

  public static boolean hasError(Throwable failure, S3Error error) {
    return Futures.unwrap(failure) instanceof S3Exception exception
        && exception.getError() == error;
  }

  /** Returns whether {@link #toS3Exception} maps {@code failure} to {@code SlowDown}. */
  static boolean isSlowDown(Throwable failure) {
    return hasError(failure, S3Error.SLOW_DOWN)
        || RpcException.hasCode(failure, RpcException.Code.OVERLOADED);
  }

  public static S3Exception createNoSuchBucket() {
    return S3Error.NO_SUCH_BUCKET.withMessage("The specified bucket does not exist.");
  }

  static S3Exception createNoSuchKey() {
    return S3Error.NO_SUCH_KEY.withMessage("The specified key does not exist.");
  }

  static S3Exception createNoSuchVersion() {
    return S3Error.NO_SUCH_VERSION.withMessage("The specified version does not exist.");
  }

  static S3Exception createDeleteMarkerError() {
    return S3Error.METHOD_NOT_ALLOWED.withMessage("The specified version is a delete marker.");
  }

  public static S3Exception createNoSuchUpload() {
    return S3Error.NO_SUCH_UPLOAD.withMessage(
        "The upload does not exist. It may be aborted, expired or completed.");
  }

  public static S3Exception createSlowDown() {
    return S3Error.SLOW_DOWN.withMessage("Reduce the request rate.");
  }

  public static S3Exception createUnavailable(String reason) {
    return S3Error.SERVICE_UNAVAILABLE.withMessage(reason + " Retry the request.");
  }
}
