package dev.tessera.gateway.operation;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;

/** Decides what an access key may do. Everything that no grant allows is denied. */
final class Authorizer {
  private Authorizer() {}

  /** Checks the request's own path. Operations check the keys that a body or header names. */
  static void authorizeRequest(AccessKey key, Operation operation, S3Request request) {
    String bucket = request.bucket();
    boolean allowed =
        switch (operation) {
          case LIST_BUCKETS, PREFLIGHT -> true;
          case HEAD_BUCKET, GET_BUCKET_LOCATION, GET_BUCKET_VERSIONING ->
              hasAnyGrant(key, bucket, Permission.READ);
          case DELETE_OBJECTS -> hasAnyGrant(key, bucket, Permission.WRITE);
          case CREATE_BUCKET, DELETE_BUCKET, GET_BUCKET_CORS, PUT_BUCKET_CORS, DELETE_BUCKET_CORS ->
              isAllowed(key, bucket, "", Permission.ADMIN);
          case LIST_OBJECTS, LIST_OBJECTS_V2, LIST_OBJECT_VERSIONS, LIST_MULTIPART_UPLOADS ->
              isAllowed(key, bucket, request.getParameter("prefix", ""), Permission.READ);
          case GET_OBJECT, HEAD_OBJECT, GET_OBJECT_ATTRIBUTES, GET_OBJECT_TAGGING, LIST_PARTS ->
              isAllowed(key, bucket, request.key(), Permission.READ);
          case PUT_OBJECT,
              POST_OBJECT,
              COPY_OBJECT,
              DELETE_OBJECT,
              PUT_OBJECT_TAGGING,
              DELETE_OBJECT_TAGGING,
              CREATE_MULTIPART_UPLOAD,
              UPLOAD_PART,
              UPLOAD_PART_COPY,
              COMPLETE_MULTIPART_UPLOAD,
              ABORT_MULTIPART_UPLOAD ->
              isAllowed(key, bucket, request.key(), Permission.WRITE);
        };
    if (!allowed) {
      throw createDenial(key, bucket);
    }
  }

  /** Throws unless {@code key} has {@code permission} on the object {@code name}. */
  static void requirePermission(AccessKey key, String bucket, String name, Permission permission) {
    if (!isAllowed(key, bucket, name, permission)) {
      throw createDenial(key, bucket);
    }
  }

  static boolean hasAnyGrant(AccessKey key, String bucket, Permission permission) {
    return key.grants().stream().anyMatch(grant -> coversBucket(grant, bucket, permission));
  }

  private static boolean isAllowed(
      AccessKey key, String bucket, String name, Permission permission) {
    for (Grant grant : key.grants()) {
      if (coversBucket(grant, bucket, permission) && name.startsWith(grant.prefix())) {
        return true;
      }
    }
    return false;
  }

  private static boolean coversBucket(Grant grant, String bucket, Permission permission) {
    return (grant.bucket().equals("*") || grant.bucket().equals(bucket))
        && grant.permission().compareTo(permission) >= 0;
  }

  private static S3Exception createDenial(AccessKey key, String bucket) {
    return S3Error.ACCESS_DENIED.withMessage(
        "accessKeyId=" + key.id() + " has no grant for this request on bucket=" + bucket + ".");
  }
}
