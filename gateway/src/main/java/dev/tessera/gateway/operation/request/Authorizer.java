package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.policy.BucketPolicies;
import dev.tessera.gateway.policy.BucketPolicy;
import dev.tessera.gateway.policy.Effect;
import dev.tessera.gateway.session.Session;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps requests to actions, and allows what a grant and any session policy allow, unless the
 * bucket's policy denies it. That policy can also make reads public.
 */
public final class Authorizer {
  private static final Set<Action> POLICY_ACTIONS =
      EnumSet.of(Action.GET_BUCKET_POLICY, Action.PUT_BUCKET_POLICY, Action.DELETE_BUCKET_POLICY);

  private Authorizer() {}

  /** Checks the path and headers of {@code head}. Operations check the other keys that it names. */
  public static void authorizeRequest(Request request, Operation operation, S3Request head) {
    switch (operation) {
      case HEAD_BUCKET, GET_BUCKET_SETTING -> requireBucketAccess(request, head.bucket());
      case GET_BUCKET_ENCRYPTION -> requireEncryptionRead(request, head.bucket());
      case GET_BUCKET_NOTIFICATION_CONFIGURATION -> {
        if (!isAllowed(request, selectAction(operation, head), head.bucket(), "")) {
          requireBucketAccess(request, head.bucket());
        }
      }
      case DELETE_OBJECTS -> requireAnyDeletion(request, head.bucket());
      default -> {
        Action action = selectAction(operation, head);
        String name =
            action.getScope() == Action.Scope.LISTING
                ? head.getParameter("prefix", "")
                : head.key();
        if (!isAllowed(request, action, head.bucket(), name)
            && !PublicReads.tryAuthorize(request, action)) {
          throw createDenial(request, action, head.bucket());
        }
        if (!operation.isReadOnly()) {
          authorizeHeaders(request, action, head, name);
        } else if (operation == Operation.GET_OBJECT_ATTRIBUTES) {
          requireAction(request, selectAction(Operation.GET_OBJECT, head), head.bucket(), name);
        }
      }
    }
  }

  /** Checks one entry of DeleteObjects. */
  public static void authorizeDeletion(Request request, String name, @Nullable String versionId) {
    requireAction(request, selectDeletionAction(versionId), request.head.bucket(), name);
  }

  public static boolean allowsDeletion(Request request, String name, @Nullable String versionId) {
    return isAllowed(request, selectDeletionAction(versionId), request.head.bucket(), name);
  }

  private static Action selectDeletionAction(@Nullable String versionId) {
    return versionId == null ? Action.DELETE_OBJECT : Action.DELETE_OBJECT_VERSION;
  }

  /**
   * Returns whether the request asks to bypass governance retention, and may. Without the right the
   * header has no effect, so only a locked version is rejected.
   */
  public static boolean bypassesGovernance(Request request, String name) {
    return LockDocuments.parseFlag(request.head, LockDocuments.BYPASS_GOVERNANCE)
        && isAllowed(request, Action.BYPASS_GOVERNANCE_RETENTION, request.head.bucket(), name);
  }

  /** Checks a copy that carries the tags of its source over to the request's key. */
  public static void authorizeTagCopy(
      Request request, String sourceBucket, String sourceName, boolean namesVersion) {
    requireAction(
        request,
        namesVersion ? Action.GET_OBJECT_VERSION_TAGGING : Action.GET_OBJECT_TAGGING,
        sourceBucket,
        sourceName);
    requireAction(request, Action.PUT_OBJECT_TAGGING, request.head.bucket(), request.head.key());
  }

  /** Throws unless {@link #isAllowed}. */
  public static void requireAction(Request request, Action action, String bucket, String name) {
    if (!isAllowed(request, action, bucket, name)) {
      throw createDenial(request, action, bucket);
    }
  }

  /**
   * Returns whether the request's credentials allow {@code action}.
   *
   * @param name the object's key, a listing's prefix, or empty for an action on a bucket
   */
  public static boolean isAllowed(Request request, Action action, String bucket, String name) {
    Session session = request.session;
    ActionContext context = new ActionContext(request, action);
    if (request.accessKey == null
        || (session != null
            && session.policy().evaluateAction(action, bucket, name, context) != Effect.ALLOW)
        || isDeniedByBucket(context, action, bucket, name)) {
      return false;
    }
    List<Grant> grants = request.getAccessKey().grants();
    for (int index = 0; index < grants.size(); index++) {
      if (grants.get(index).allowsAction(action, bucket, name)) {
        return true;
      }
    }
    return action.getScope() == Action.Scope.SERVICE;
  }

  private static boolean isDeniedByBucket(
      ActionContext context, Action action, String bucket, String name) {
    BucketPolicy policy = BucketPolicies.getEffectivePolicy(context.request().findBucket(bucket));
    return !policy.isEmpty()
        && policy.evaluateAction(action, bucket, name, context) == Effect.DENY
        && !(POLICY_ACTIONS.contains(action) && isClusterAdministrator(context.request()));
  }

  /** Such a caller can repair a policy that denies everything, like Amazon's root user. */
  private static boolean isClusterAdministrator(Request request) {
    return request.session == null
        && request.getAccessKey().grants().stream()
            .anyMatch(grant -> grant.allowsAction(Action.PUT_BUCKET_POLICY, "*", ""));
  }

  public static boolean hasAnyGrant(Request request, String bucket) {
    return request.getAccessKey().grants().stream().anyMatch(grant -> grant.coversBucket(bucket));
  }

  public static S3Exception createDenial(Request request, Action action, String bucket) {
    if (request.accessKey == null) {
      return S3Error.ACCESS_DENIED.withMessage("The request is not signed.");
    }
    return S3Error.ACCESS_DENIED.withMessage(
        "%s is not allowed action=%s for this request on bucket=%s."
            .formatted(request.describeCaller(), action.getPolicyName(), bucket));
  }

  private static Action selectAction(Operation operation, S3Request head) {
    return switch (operation) {
      case GET_OBJECT, HEAD_OBJECT, GET_OBJECT_ACL ->
          hasVersionId(head) ? Action.GET_OBJECT_VERSION : Action.GET_OBJECT;
      case GET_OBJECT_ATTRIBUTES ->
          hasVersionId(head) ? Action.GET_OBJECT_VERSION_ATTRIBUTES : Action.GET_OBJECT_ATTRIBUTES;
      case GET_OBJECT_TAGGING ->
          hasVersionId(head) ? Action.GET_OBJECT_VERSION_TAGGING : Action.GET_OBJECT_TAGGING;
      case PUT_OBJECT_TAGGING ->
          hasVersionId(head) ? Action.PUT_OBJECT_VERSION_TAGGING : Action.PUT_OBJECT_TAGGING;
      case DELETE_OBJECT_TAGGING ->
          hasVersionId(head) ? Action.DELETE_OBJECT_VERSION_TAGGING : Action.DELETE_OBJECT_TAGGING;
      case DELETE_OBJECT ->
          hasVersionId(head) ? Action.DELETE_OBJECT_VERSION : Action.DELETE_OBJECT;
      case PUT_OBJECT,
          PUT_OBJECT_ACL,
          POST_OBJECT,
          COPY_OBJECT,
          CREATE_MULTIPART_UPLOAD,
          UPLOAD_PART,
          UPLOAD_PART_COPY,
          COMPLETE_MULTIPART_UPLOAD ->
          Action.PUT_OBJECT;
      case ABORT_MULTIPART_UPLOAD -> Action.ABORT_MULTIPART_UPLOAD;
      case LIST_PARTS -> Action.LIST_MULTIPART_UPLOAD_PARTS;
      case LIST_OBJECTS, LIST_OBJECTS_V2, LIST_CHANGES, GET_TENANT_USAGE -> Action.LIST_BUCKET;
      case LIST_OBJECT_VERSIONS -> Action.LIST_BUCKET_VERSIONS;
      case LIST_MULTIPART_UPLOADS -> Action.LIST_BUCKET_MULTIPART_UPLOADS;
      case LIST_BUCKETS -> Action.LIST_ALL_MY_BUCKETS;
      case CREATE_BUCKET, PUT_BUCKET_ACL -> Action.CREATE_BUCKET;
      case DELETE_BUCKET -> Action.DELETE_BUCKET;
      case GET_BUCKET_LOCATION -> Action.GET_BUCKET_LOCATION;
      case GET_BUCKET_VERSIONING -> Action.GET_BUCKET_VERSIONING;
      case PUT_BUCKET_VERSIONING -> Action.PUT_BUCKET_VERSIONING;
      case GET_OBJECT_LOCK_CONFIGURATION -> Action.GET_BUCKET_OBJECT_LOCK_CONFIGURATION;
      case PUT_OBJECT_LOCK_CONFIGURATION -> Action.PUT_BUCKET_OBJECT_LOCK_CONFIGURATION;
      case GET_BUCKET_LIFECYCLE_CONFIGURATION -> Action.GET_LIFECYCLE_CONFIGURATION;
      case PUT_BUCKET_LIFECYCLE_CONFIGURATION, DELETE_BUCKET_LIFECYCLE ->
          Action.PUT_LIFECYCLE_CONFIGURATION;
      case GET_OBJECT_RETENTION -> Action.GET_OBJECT_RETENTION;
      case PUT_OBJECT_RETENTION -> Action.PUT_OBJECT_RETENTION;
      case GET_OBJECT_LEGAL_HOLD -> Action.GET_OBJECT_LEGAL_HOLD;
      case PUT_OBJECT_LEGAL_HOLD -> Action.PUT_OBJECT_LEGAL_HOLD;
      case GET_BUCKET_TENANTS -> Action.GET_BUCKET_TENANTS;
      case PUT_BUCKET_TENANTS -> Action.PUT_BUCKET_TENANTS;
      case PUT_TENANT_QUOTA, DELETE_TENANT_QUOTA -> Action.PUT_TENANT_QUOTA;
      case GET_BUCKET_POLICY -> Action.GET_BUCKET_POLICY;
      case PUT_BUCKET_POLICY -> Action.PUT_BUCKET_POLICY;
      case DELETE_BUCKET_POLICY -> Action.DELETE_BUCKET_POLICY;
      case GET_BUCKET_POLICY_STATUS -> Action.GET_BUCKET_POLICY_STATUS;
      case GET_PUBLIC_ACCESS_BLOCK -> Action.GET_BUCKET_PUBLIC_ACCESS_BLOCK;
      case PUT_PUBLIC_ACCESS_BLOCK, DELETE_PUBLIC_ACCESS_BLOCK ->
          Action.PUT_BUCKET_PUBLIC_ACCESS_BLOCK;
      case GET_BUCKET_ENCRYPTION -> Action.GET_ENCRYPTION_CONFIGURATION;
      case PUT_BUCKET_ENCRYPTION, DELETE_BUCKET_ENCRYPTION -> Action.PUT_ENCRYPTION_CONFIGURATION;
      case GET_BUCKET_NOTIFICATION_CONFIGURATION -> Action.GET_BUCKET_NOTIFICATION;
      case PUT_BUCKET_NOTIFICATION_CONFIGURATION -> Action.PUT_BUCKET_NOTIFICATION;
      case GET_BUCKET_CORS -> Action.GET_BUCKET_CORS;
      case PUT_BUCKET_CORS, DELETE_BUCKET_CORS -> Action.PUT_BUCKET_CORS;
      case HEAD_BUCKET, GET_BUCKET_SETTING, DELETE_OBJECTS, PREFLIGHT, ASSUME_ROLE ->
          throw S3Error.ACCESS_DENIED.withMessage(
              "No action allows operation=" + operation.getApiName() + " with this signature.");
    };
  }

  private static boolean hasVersionId(S3Request head) {
    return head.getParameter("versionId") != null;
  }

  /** Checks the actions that headers add to a write's own {@code action}. */
  private static void authorizeHeaders(
      Request request, Action action, S3Request head, String name) {
    String bucket = head.bucket();
    if (action == Action.PUT_OBJECT) {
      if (!head.headers().get(AmzHeaders.TAGGING, "").isEmpty()) {
        requireAction(request, Action.PUT_OBJECT_TAGGING, bucket, name);
      }
      if (head.headers().contains(LockDocuments.MODE)
          || head.headers().contains(LockDocuments.RETAIN_UNTIL)) {
        requireAction(request, Action.PUT_OBJECT_RETENTION, bucket, name);
      }
      if (head.headers().contains(LockDocuments.LEGAL_HOLD)) {
        requireAction(request, Action.PUT_OBJECT_LEGAL_HOLD, bucket, name);
      }
    } else if (action == Action.CREATE_BUCKET) {
      if (LockDocuments.parseFlag(head, LockDocuments.LOCK_ENABLED)) {
        requireAction(request, Action.PUT_BUCKET_VERSIONING, bucket, name);
        requireAction(request, Action.PUT_BUCKET_OBJECT_LOCK_CONFIGURATION, bucket, name);
      }
    }
  }

  /** As for a fixed setting, {@code ListBucket} in a session's policy is enough. */
  private static void requireEncryptionRead(Request request, String bucket) {
    Action action = Action.GET_ENCRYPTION_CONFIGURATION;
    if (isDeniedByBucket(new ActionContext(request, null), action, bucket, "")) {
      throw createDenial(request, action, bucket);
    } else if (!isAllowed(request, action, bucket, "")) {
      requireBucketAccess(request, bucket);
    }
  }

  private static void requireBucketAccess(Request request, String bucket) {
    Session session = request.session;
    if (!hasAnyGrant(request, bucket)
        || (session != null && !session.policy().allowsAction(Action.LIST_BUCKET, bucket, ""))
        || isDeniedByBucket(new ActionContext(request, null), Action.LIST_BUCKET, bucket, "")) {
      throw createDenial(request, Action.LIST_BUCKET, bucket);
    }
  }

  /** Rejects a batch before its body is read, if no entry could be allowed. */
  private static void requireAnyDeletion(Request request, String bucket) {
    if (!isAllowedOnAnyKey(request, Action.DELETE_OBJECT, bucket)
        && !isAllowedOnAnyKey(request, Action.DELETE_OBJECT_VERSION, bucket)) {
      throw createDenial(request, Action.DELETE_OBJECT, bucket);
    }
  }

  private static boolean isAllowedOnAnyKey(Request request, Action action, String bucket) {
    return (request.session == null || request.session.policy().namesAnyKey(action, bucket))
        && request.getAccessKey().grants().stream()
            .anyMatch(grant -> grant.allowsAction(action, bucket, grant.prefix()));
  }
}
