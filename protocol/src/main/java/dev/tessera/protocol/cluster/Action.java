package dev.tessera.protocol.cluster;

import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.rpc.WireVersions;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A right that a request needs, with its name in Amazon's policies. Grants and session tokens store
 * the ordinals, so only append constants.
 */
public enum Action {
  GET_OBJECT("GetObject", Scope.OBJECT, Permission.READ),
  GET_OBJECT_VERSION("GetObjectVersion", Scope.OBJECT, Permission.READ),
  GET_OBJECT_ATTRIBUTES("GetObjectAttributes", Scope.OBJECT, Permission.READ),
  GET_OBJECT_VERSION_ATTRIBUTES("GetObjectVersionAttributes", Scope.OBJECT, Permission.READ),
  GET_OBJECT_TAGGING("GetObjectTagging", Scope.OBJECT, Permission.READ),
  GET_OBJECT_VERSION_TAGGING("GetObjectVersionTagging", Scope.OBJECT, Permission.READ),
  GET_OBJECT_RETENTION("GetObjectRetention", Scope.OBJECT, Permission.READ),
  GET_OBJECT_LEGAL_HOLD("GetObjectLegalHold", Scope.OBJECT, Permission.READ),
  LIST_MULTIPART_UPLOAD_PARTS("ListMultipartUploadParts", Scope.OBJECT, Permission.READ),
  LIST_BUCKET("ListBucket", Scope.LISTING, Permission.READ),
  LIST_BUCKET_VERSIONS("ListBucketVersions", Scope.LISTING, Permission.READ),
  LIST_BUCKET_MULTIPART_UPLOADS("ListBucketMultipartUploads", Scope.LISTING, Permission.READ),
  LIST_ALL_MY_BUCKETS("ListAllMyBuckets", Scope.SERVICE, Permission.NONE),
  GET_BUCKET_LOCATION("GetBucketLocation", Scope.BUCKET_SUMMARY, Permission.NONE),
  GET_BUCKET_VERSIONING("GetBucketVersioning", Scope.BUCKET_SUMMARY, Permission.NONE),
  GET_BUCKET_OBJECT_LOCK_CONFIGURATION(
      "GetBucketObjectLockConfiguration", Scope.BUCKET_SUMMARY, Permission.NONE),
  PUT_OBJECT("PutObject", Scope.OBJECT, Permission.UPLOAD),
  ABORT_MULTIPART_UPLOAD("AbortMultipartUpload", Scope.OBJECT, Permission.UPLOAD),

  /** A write that replaces an object and keeps no version of it. Amazon has no such action. */
  OVERWRITE_OBJECT("OverwriteObject", Scope.OBJECT, Permission.WRITE),
  DELETE_OBJECT("DeleteObject", Scope.OBJECT, Permission.WRITE),
  DELETE_OBJECT_VERSION("DeleteObjectVersion", Scope.OBJECT, Permission.WRITE),

  // A tag can make a lifecycle rule expire an object, so UPLOAD includes none of these.
  PUT_OBJECT_TAGGING("PutObjectTagging", Scope.OBJECT, Permission.WRITE),
  PUT_OBJECT_VERSION_TAGGING("PutObjectVersionTagging", Scope.OBJECT, Permission.WRITE),
  DELETE_OBJECT_TAGGING("DeleteObjectTagging", Scope.OBJECT, Permission.WRITE),
  DELETE_OBJECT_VERSION_TAGGING("DeleteObjectVersionTagging", Scope.OBJECT, Permission.WRITE),
  PUT_OBJECT_RETENTION("PutObjectRetention", Scope.OBJECT, Permission.ADMIN),
  PUT_OBJECT_LEGAL_HOLD("PutObjectLegalHold", Scope.OBJECT, Permission.ADMIN),
  BYPASS_GOVERNANCE_RETENTION("BypassGovernanceRetention", Scope.OBJECT, Permission.ADMIN),
  CREATE_BUCKET("CreateBucket", Scope.BUCKET, Permission.ADMIN),
  DELETE_BUCKET("DeleteBucket", Scope.BUCKET, Permission.ADMIN),
  GET_BUCKET_CORS("GetBucketCORS", Scope.BUCKET, Permission.ADMIN),
  PUT_BUCKET_CORS("PutBucketCORS", Scope.BUCKET, Permission.ADMIN),
  PUT_BUCKET_VERSIONING("PutBucketVersioning", Scope.BUCKET, Permission.ADMIN),
  PUT_BUCKET_OBJECT_LOCK_CONFIGURATION(
      "PutBucketObjectLockConfiguration", Scope.BUCKET, Permission.ADMIN),
  GET_LIFECYCLE_CONFIGURATION("GetLifecycleConfiguration", Scope.BUCKET, Permission.ADMIN),
  PUT_LIFECYCLE_CONFIGURATION("PutLifecycleConfiguration", Scope.BUCKET, Permission.ADMIN),
  // A grant may name the following actions from wire version 4.
  GET_BUCKET_TENANTS("GetBucketTenants", Scope.BUCKET_SUMMARY, Permission.NONE),
  PUT_BUCKET_TENANTS("PutBucketTenants", Scope.BUCKET, Permission.ADMIN),
  PUT_TENANT_QUOTA("PutTenantQuota", Scope.BUCKET, Permission.ADMIN),
  GET_BUCKET_POLICY("GetBucketPolicy", Scope.BUCKET, Permission.ADMIN),
  PUT_BUCKET_POLICY("PutBucketPolicy", Scope.BUCKET, Permission.ADMIN),
  DELETE_BUCKET_POLICY("DeleteBucketPolicy", Scope.BUCKET, Permission.ADMIN),
  GET_BUCKET_POLICY_STATUS("GetBucketPolicyStatus", Scope.BUCKET_SUMMARY, Permission.NONE),
  GET_BUCKET_PUBLIC_ACCESS_BLOCK(
      "GetBucketPublicAccessBlock", Scope.BUCKET_SUMMARY, Permission.NONE),
  PUT_BUCKET_PUBLIC_ACCESS_BLOCK("PutBucketPublicAccessBlock", Scope.BUCKET, Permission.ADMIN),
  GET_ENCRYPTION_CONFIGURATION("GetEncryptionConfiguration", Scope.BUCKET_SUMMARY, Permission.NONE),
  PUT_ENCRYPTION_CONFIGURATION("PutEncryptionConfiguration", Scope.BUCKET, Permission.ADMIN),
  GET_BUCKET_NOTIFICATION("GetBucketNotification", Scope.BUCKET, Permission.ADMIN),
  PUT_BUCKET_NOTIFICATION("PutBucketNotification", Scope.BUCKET, Permission.ADMIN);

  /** What an action applies to, which decides the grants that can allow it. */
  public enum Scope {
    /** No bucket. Needs no grant. */
    SERVICE,
    /** A property of a bucket that any grant on it allows to read. */
    BUCKET_SUMMARY,
    /** A whole bucket. Needs a grant without a prefix. */
    BUCKET,
    /** The keys with a prefix that starts with the grant's. */
    LISTING,
    /** One key that starts with the grant's prefix. */
    OBJECT
  }

  private final String policyName;
  private final Scope scope;
  private final Permission minPermission;

  Action(String policyName, Scope scope, Permission minPermission) {
    this.policyName = policyName;
    this.scope = scope;
    this.minPermission = minPermission;
  }

  /** Returns the action with that name, ignoring case and an {@code s3:} prefix. */
  public static Optional<Action> findByName(String name) {
    return Stream.of(values())
        .filter(action ->
            name.equalsIgnoreCase(action.policyName)
                || name.equalsIgnoreCase("s3:" + action.policyName))
        .findFirst();
  }

  /** Returns the name without {@code s3:}, such as {@code GetObject}. */
  public String getPolicyName() {
    return policyName;
  }

  /** Returns the first wire version in which a grant may name this action. */
  public int getWireVersion() {
    return compareTo(GET_BUCKET_TENANTS) >= 0
        ? WireVersions.VERSION_4
        : WireVersions.INITIAL_VERSION;
  }

  public Scope getScope() {
    return scope;
  }

  /** Returns the lowest permission that includes this action. */
  public Permission getMinPermission() {
    return minPermission;
  }
}
