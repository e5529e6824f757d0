package dev.tessera.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Rejects headers that ask for a guarantee which this server does not provide. */
public final class UnsupportedHeaders {
  private static final List<String> REJECTED_PREFIXES =
      List.of(
          "x-amz-server-side-encryption",
          "x-amz-copy-source-server-side-encryption",
          "x-amz-if-match-",
          "x-amz-write-offset-bytes",
          "x-amz-rename-source",
          "x-amz-mfa",
          "x-amz-expected-bucket-owner",
          "x-amz-source-expected-bucket-owner",
          "x-amz-website-redirect-location");

  /** The exceptions to {@link #REJECTED_PREFIXES}, which the gateway validates itself. */
  private static final Set<String> ENCRYPTION_HEADERS =
      Set.of(
          "x-amz-server-side-encryption",
          "x-amz-server-side-encryption-aws-kms-key-id",
          "x-amz-server-side-encryption-bucket-key-enabled",
          "x-amz-server-side-encryption-customer-algorithm",
          "x-amz-server-side-encryption-customer-key",
          "x-amz-server-side-encryption-customer-key-md5",
          "x-amz-copy-source-server-side-encryption-customer-algorithm",
          "x-amz-copy-source-server-side-encryption-customer-key",
          "x-amz-copy-source-server-side-encryption-customer-key-md5");

  /** Headers that are accepted only with a value that describes what the server does anyway. */
  private static final Map<String, Set<String>> ACCEPTED_VALUES =
      Map.of(
          "x-amz-object-ownership",
          Set.of("BucketOwnerEnforced"),
          "x-amz-confirm-remove-self-bucket-access",
          Set.of("false", "False"));

  private static final Set<String> LOCK_HEADERS =
      Set.of(
          "x-amz-object-lock-mode",
          "x-amz-object-lock-retain-until-date",
          "x-amz-object-lock-legal-hold");

  private static final Set<Operation> LOCKING_OPERATIONS =
      Set.of(
          Operation.PUT_OBJECT,
          Operation.POST_OBJECT,
          Operation.COPY_OBJECT,
          Operation.CREATE_MULTIPART_UPLOAD);

  /** These store the request's body, which must not take the place of a requested copy. */
  private static final Set<Operation> BODY_OPERATIONS =
      Set.of(Operation.PUT_OBJECT, Operation.POST_OBJECT, Operation.UPLOAD_PART);

  /** Headers that a form upload honors only as fields, which its policy covers. */
  private static final List<String> FORM_FIELD_PREFIXES =
      List.of(
          "content-md5",
          AmzHeaders.CHECKSUM_PREFIX,
          "x-amz-object-lock-",
          "x-amz-server-side-encryption");

  /** Each promises at most the durability and availability of STANDARD, which all objects get. */
  private static final Set<String> STORAGE_CLASSES =
      Set.of(
          "",
          "STANDARD",
          "REDUCED_REDUNDANCY",
          "STANDARD_IA",
          "ONEZONE_IA",
          "INTELLIGENT_TIERING",
          "GLACIER_IR",
          "GLACIER",
          "DEEP_ARCHIVE");

  private UnsupportedHeaders() {}

  /** Throws if {@code request} has a header that {@code operation} would have to ignore. */
  public static void checkRequest(S3Request request, Operation operation) {
    RequestHeaders headers = request.headers();
    for (int index = 0; index < headers.size(); index++) {
      // The most frequent headers are always accepted, and need no strings.
      if (headers.hasNamePrefix(index, AmzHeaders.PREFIX)
          && !headers.hasName(index, AmzHeaders.DATE)
          && !headers.hasName(index, AmzHeaders.CONTENT_SHA256)
          && !headers.hasName(index, AmzHeaders.SECURITY_TOKEN)
          && !headers.hasName(index, AmzHeaders.CHECKSUM_MODE)) {
        checkAmzHeader(
            headers.getName(index).toLowerCase().toString(), headers.getValue(index), operation);
      }
    }
    if (!operation.isReadOnly()) {
      checkWriteConditions(request, operation);
    }
  }

  /**
   * Throws if the HTTP request of a form upload has a digest, a lock or encryption in its headers.
   */
  public static void checkFormHeaders(S3Request request) {
    for (int index = 0; index < request.headers().size(); index++) {
      String name = request.headers().getName(index).toString();
      if (FORM_FIELD_PREFIXES.stream().anyMatch(prefix -> AmzHeaders.hasPrefix(name, prefix))) {
        throw createUnsupported(name);
      }
    }
  }

  private static void checkAmzHeader(String name, String value, Operation operation) {
    if (name.startsWith("x-amz-object-lock-")
        && !(LOCK_HEADERS.contains(name) && LOCKING_OPERATIONS.contains(operation))) {
      throw createUnsupported(name);
    }
    if ((name.equals("x-amz-copy-source-range") && operation == Operation.COPY_OBJECT)
        || (name.startsWith("x-amz-copy-source") && BODY_OPERATIONS.contains(operation))) {
      throw createUnsupported(name);
    }
    for (String prefix : REJECTED_PREFIXES) {
      if (name.startsWith(prefix) && !ENCRYPTION_HEADERS.contains(name)) {
        throw createUnsupported(name);
      }
    }
    DisabledAcls.checkHeader(name, value, operation);
    Set<String> acceptedValues = ACCEPTED_VALUES.get(name);
    if (acceptedValues != null && !value.isEmpty() && !acceptedValues.contains(value)) {
      throw createUnsupported(name + ": " + value);
    }
    if (name.equals("x-amz-storage-class") && !STORAGE_CLASSES.contains(value)) {
      throw S3Error.INVALID_STORAGE_CLASS.withMessage(
          "x-amz-storage-class=" + value + " is unknown; use STANDARD.");
    }
  }

  private static void checkWriteConditions(S3Request request, Operation operation) {
    boolean createsObject =
        operation == Operation.PUT_OBJECT
            || operation == Operation.COPY_OBJECT
            || operation == Operation.COMPLETE_MULTIPART_UPLOAD;
    rejectHeader(request, HttpHeaderNames.IF_UNMODIFIED_SINCE);
    rejectHeader(request, HttpHeaderNames.IF_MODIFIED_SINCE);
    rejectHeader(request, HttpHeaderNames.IF_RANGE);
    rejectHeader(request, HttpHeaderNames.RANGE);
    rejectHeader(request, HttpHeaderNames.CONTENT_RANGE);
    if (!createsObject) {
      rejectHeader(request, HttpHeaderNames.IF_NONE_MATCH);
      if (operation != Operation.DELETE_OBJECT) {
        rejectHeader(request, HttpHeaderNames.IF_MATCH);
      }
    }
  }

  private static void rejectHeader(S3Request request, CharSequence name) {
    if (request.headers().contains(name)) {
      throw createUnsupported(name.toString());
    }
  }

  private static S3Exception createUnsupported(String header) {
    return S3Error.NOT_IMPLEMENTED.withMessage(
        "The header '" + header + "' is not supported for this request.");
  }
}
