package dev.tessera.s3;

import dev.tessera.s3.Operation.Target;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects an operation by allowlist. An unknown sub-resource never reaches a default operation:
 * {@code PUT ?acl} would overwrite the object, and {@code DELETE ?website} would delete the bucket.
 */
public final class Router {
  private static final Map<String, List<Operation>> OPERATIONS_BY_METHOD =
      Stream.of(Operation.values()).collect(Collectors.groupingBy(operation -> operation.method));

  /** Sub-resources that are rejected even with a value. Other reads may carry arbitrary values. */
  private static final Set<String> UNSUPPORTED_SUBRESOURCES =
      Set.of(
          "acl",
          "policy",
          "lifecycle",
          "retention",
          "legal-hold",
          "object-lock",
          "encryption",
          "events",
          "tagging",
          "torrent",
          "website",
          "uploadId",
          "versionId",
          "annotation");

  private Router() {}

  /** Returns the operation, or throws if it or one of its parameters is not supported. */
  public static Operation selectOperation(S3Request request) {
    Target target =
        !request.key().isEmpty()
            ? Target.OBJECT
            : request.bucket().isEmpty() ? Target.SERVICE : Target.BUCKET;
    if (target != Target.SERVICE && !Names.isValidBucket(request.bucket())) {
      throw S3Error.INVALID_BUCKET_NAME.withMessage(
          "bucket="
              + request.bucket()
              + " must be 3 to 63 lowercase letters, digits, dots or hyphens, and no IP address.");
    }
    Names.checkKeyLength(request.key());
    if (request.method().equals(HttpMethod.OPTIONS) && target != Target.SERVICE) {
      return Operation.PREFLIGHT;
    }
    Operation operation = findOperation(request, target);
    if (operation == Operation.LIST_OBJECTS && FixedSetting.find(request) != null) {
      return Operation.GET_BUCKET_SETTING;
    }
    for (int index = 0; index < request.query().size(); index++) {
      checkParameter(operation, request.query().get(index));
    }
    return operation;
  }

  private static Operation findOperation(S3Request request, Target target) {
    String method = request.method().name();
    List<Operation> candidates =
        switch (method) {
          case "PUT" ->
              OPERATIONS_BY_METHOD.get(
                  request.headers().contains(AmzHeaders.COPY_SOURCE) ? "COPY" : "PUT");
          case "COPY" -> null;
          default -> OPERATIONS_BY_METHOD.get(method);
        };
    Operation defaultOperation = null;
    for (Operation operation : candidates == null ? List.<Operation>of() : candidates) {
      if (operation.target == target) {
        if (operation.subresource.isEmpty()) {
          defaultOperation = operation;
        } else if (request.getParameter(operation.subresource) != null) {
          return operation;
        }
      }
    }
    if (defaultOperation != null) {
      return defaultOperation;
    }
    throw request.query().isEmpty()
        ? S3Error.METHOD_NOT_ALLOWED.withMessage("method=" + method + " is not allowed here.")
        : createUnsupported(request.query().getFirst());
  }

  private static void checkParameter(Operation operation, QueryParameter parameter) {
    String name = parameter.name();

    if (operation.parameters.contains(name)
        || AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
        || AmzHeaders.isContentParameter(name)) {
      return;
    }
    // A read ignores a parameter with a value, such as a browser's cache key.
    boolean ignored =
        operation.isReadOnly()
            && (!parameter.value().isEmpty() || name.startsWith("response-"))
            && !UNSUPPORTED_SUBRESOURCES.contains(name);
    if (!ignored) {
      throw createUnsupported(parameter);
    }
  }

  private static S3Exception createUnsupported(QueryParameter parameter) {
    return S3Error.NOT_IMPLEMENTED.withMessage(
        "The query parameter '" + parameter.name() + "' is not supported for this request.");
  }
}
