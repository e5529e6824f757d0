package dev.tessera.s3;

import java.util.Locale;
import java.util.Set;

/** The supported S3 operations, each with the request shape that selects it. */
public enum Operation {
  LIST_BUCKETS("GET", Target.SERVICE, "", "prefix max-buckets continuation-token bucket-region"),
  ASSUME_ROLE("POST", Target.SERVICE, "", ""),
  CREATE_BUCKET("PUT", Target.BUCKET, "", ""),
  HEAD_BUCKET("HEAD", Target.BUCKET, "", ""),
  DELETE_BUCKET("DELETE", Target.BUCKET, "", ""),
  GET_BUCKET_LOCATION("GET", Target.BUCKET, "location", ""),
  GET_BUCKET_VERSIONING("GET", Target.BUCKET, "versioning", ""),
  PUT_BUCKET_VERSIONING("PUT", Target.BUCKET, "versioning", ""),
  GET_OBJECT_LOCK_CONFIGURATION("GET", Target.BUCKET, "object-lock", ""),
  PUT_OBJECT_LOCK_CONFIGURATION("PUT", Target.BUCKET, "object-lock", ""),
  GET_BUCKET_LIFECYCLE_CONFIGURATION("GET", Target.BUCKET, "lifecycle", ""),
  PUT_BUCKET_LIFECYCLE_CONFIGURATION("PUT", Target.BUCKET, "lifecycle", ""),
  DELETE_BUCKET_LIFECYCLE("DELETE", Target.BUCKET, "lifecycle", ""),
  GET_BUCKET_ENCRYPTION("GET", Target.BUCKET, "encryption", ""),
  PUT_BUCKET_ENCRYPTION("PUT", Target.BUCKET, "encryption", ""),
  DELETE_BUCKET_ENCRYPTION("DELETE", Target.BUCKET, "encryption", ""),
  GET_BUCKET_NOTIFICATION_CONFIGURATION("GET", Target.BUCKET, "notification", ""),
  PUT_BUCKET_NOTIFICATION_CONFIGURATION("PUT", Target.BUCKET, "notification", ""),
  GET_BUCKET_CORS("GET", Target.BUCKET, "cors", ""),
  PUT_BUCKET_CORS("PUT", Target.BUCKET, "cors", ""),
  DELETE_BUCKET_CORS("DELETE", Target.BUCKET, "cors", ""),
  GET_BUCKET_POLICY("GET", Target.BUCKET, "policy", ""),
  PUT_BUCKET_POLICY("PUT", Target.BUCKET, "policy", ""),
  DELETE_BUCKET_POLICY("DELETE", Target.BUCKET, "policy", ""),
  GET_BUCKET_POLICY_STATUS("GET", Target.BUCKET, "policyStatus", ""),
  GET_PUBLIC_ACCESS_BLOCK("GET", Target.BUCKET, "publicAccessBlock", ""),
  PUT_PUBLIC_ACCESS_BLOCK("PUT", Target.BUCKET, "publicAccessBlock", ""),
  DELETE_PUBLIC_ACCESS_BLOCK("DELETE", Target.BUCKET, "publicAccessBlock", ""),
  LIST_OBJECTS("GET", Target.BUCKET, "", "prefix delimiter encoding-type marker max-keys"),
  LIST_OBJECTS_V2(
      "GET",
      Target.BUCKET,
      "list-type",
      "prefix delimiter encoding-type continuation-token start-after fetch-owner max-keys"),
  LIST_OBJECT_VERSIONS(
      "GET",
      Target.BUCKET,
      "versions",
      "prefix delimiter encoding-type key-marker version-id-marker max-keys"),
  LIST_MULTIPART_UPLOADS(
      "GET",
      Target.BUCKET,
      "uploads",
      "prefix delimiter encoding-type key-marker upload-id-marker max-uploads"),
  GET_BUCKET_TENANTS("GET", Target.BUCKET, "tenants", ""),
  PUT_BUCKET_TENANTS("PUT", Target.BUCKET, "tenants", ""),
  PUT_TENANT_QUOTA("PUT", Target.BUCKET, "quota", "prefix"),
  DELETE_TENANT_QUOTA("DELETE", Target.BUCKET, "quota", "prefix"),
  GET_TENANT_USAGE(
      "GET", Target.BUCKET, "usage", "prefix encoding-type continuation-token max-keys"),
  LIST_CHANGES(
      "GET", Target.BUCKET, "changes", "prefix encoding-type continuation-token max-keys wait"),
  DELETE_OBJECTS("POST", Target.BUCKET, "delete", ""),
  POST_OBJECT("POST", Target.BUCKET, "", ""),
  GET_OBJECT("GET", Target.OBJECT, "", "partNumber versionId"),
  HEAD_OBJECT("HEAD", Target.OBJECT, "", "partNumber versionId"),
  GET_OBJECT_ATTRIBUTES("GET", Target.OBJECT, "attributes", "versionId"),
  PUT_OBJECT("PUT", Target.OBJECT, "", ""),
  COPY_OBJECT("COPY", Target.OBJECT, "", ""),
  DELETE_OBJECT("DELETE", Target.OBJECT, "", "versionId"),
  GET_OBJECT_TAGGING("GET", Target.OBJECT, "tagging", "versionId"),
  PUT_OBJECT_TAGGING("PUT", Target.OBJECT, "tagging", "versionId"),
  DELETE_OBJECT_TAGGING("DELETE", Target.OBJECT, "tagging", "versionId"),
  GET_OBJECT_RETENTION("GET", Target.OBJECT, "retention", "versionId"),
  PUT_OBJECT_RETENTION("PUT", Target.OBJECT, "retention", "versionId"),
  GET_OBJECT_LEGAL_HOLD("GET", Target.OBJECT, "legal-hold", "versionId"),
  PUT_OBJECT_LEGAL_HOLD("PUT", Target.OBJECT, "legal-hold", "versionId"),
  CREATE_MULTIPART_UPLOAD("POST", Target.OBJECT, "uploads", ""),
  UPLOAD_PART("PUT", Target.OBJECT, "uploadId", "partNumber"),
  UPLOAD_PART_COPY("COPY", Target.OBJECT, "uploadId", "partNumber"),
  LIST_PARTS("GET", Target.OBJECT, "uploadId", "max-parts part-number-marker encoding-type"),
  COMPLETE_MULTIPART_UPLOAD("POST", Target.OBJECT, "uploadId", ""),
  ABORT_MULTIPART_UPLOAD("DELETE", Target.OBJECT, "uploadId", ""),
  GET_OBJECT_ACL("GET", Target.OBJECT, "acl", "versionId"),
  PUT_OBJECT_ACL("PUT", Target.OBJECT, "acl", "versionId"),
  PUT_BUCKET_ACL("PUT", Target.BUCKET, "acl", ""),

  /** GetBucketAcl, and the read of any other {@link FixedSetting}. */
  GET_BUCKET_SETTING("GET", Target.BUCKET, "acl", ""),
  PREFLIGHT("OPTIONS", Target.BUCKET, "", "");

  /** What a request path names. */
  enum Target {
    SERVICE,
    BUCKET,
    OBJECT
  }

  /** The HTTP method, or {@code COPY} for a PUT with {@code x-amz-copy-source}. */
  final String method;

  final Target target;

  /** The query parameter that selects this operation, or empty for the default operation. */
  final String subresource;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of returns an unmodifiable set.
  final Set<String> parameters;

  private final boolean readOnly;

  Operation(String method, Target target, String subresource, String parameters) {
    this.method = method;
    this.target = target;
    this.subresource = subresource;
    this.parameters = Set.of((subresource + " " + parameters + " x-id").trim().split(" +", -1));
    this.readOnly = method.equals("GET") || method.equals("HEAD") || method.equals("OPTIONS");
  }

  public boolean isReadOnly() {
    return readOnly;
  }

  /** Returns the name in the S3 API reference, such as {@code GetObject}. */
  public String getApiName() {
    StringBuilder apiName = new StringBuilder();
    for (String word : name().split("_", -1)) {
      apiName.append(word.charAt(0)).append(word.substring(1).toLowerCase(Locale.ROOT));
    }
    return apiName.toString();
  }
}
