package dev.tessera.s3;

/** A request failure that is reported to the client. It is routine, so it has no stack trace. */
public final class S3Exception extends RuntimeException {
  private final S3Error error;
  private final String detail;

  S3Exception(S3Error error, String detail) {
    super(error.getCode() + ": " + detail, null, false, false);
    this.error = error;
    this.detail = detail;
  }

  public S3Error getError() {
    return error;
  }

  /** Returns the text of the {@code Message} element. */
  public String getDetail() {
    return detail;
  }
}
