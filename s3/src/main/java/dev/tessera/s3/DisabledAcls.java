package dev.tessera.s3;

import java.util.Set;

/** Accepts only ACLs that grant nothing to others, as Amazon S3 does with ACLs disabled. */
public final class DisabledAcls {
  private static final Set<String> OWNER_ONLY_ACLS =
      Set.of("", "private", "bucket-owner-full-control", "bucket-owner-read");

  private DisabledAcls() {}

  /** Throws if the header with the lowercase {@code name} grants access to anyone else. */
  static void checkHeader(String name, String value, Operation operation) {
    if (name.startsWith("x-amz-grant-")
        || (name.equals("x-amz-acl") && !OWNER_ONLY_ACLS.contains(value))) {
      throw createRejection(
          operation == Operation.CREATE_BUCKET
              ? S3Error.INVALID_BUCKET_ACL_WITH_OBJECT_OWNERSHIP
              : S3Error.ACCESS_CONTROL_LIST_NOT_SUPPORTED);
    }
  }

  public static S3Exception createRejection(S3Error error) {
    return error.withMessage(
        "The bucket does not allow ACLs. Omit the ACL, and share objects through presigned URLs.");
  }
}
