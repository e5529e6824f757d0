package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.policy.ConditionKey;
import dev.tessera.gateway.policy.RequestContext;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import org.jspecify.annotations.Nullable;

/**
 * The condition values of one {@code action} that {@code request} needs. Null stands for the access
 * to a bucket without a listing.
 */
record ActionContext(Request request, @Nullable Action action) implements RequestContext {
  @Override
  public @Nullable String findValue(ConditionKey key) {
    S3Request head = request.head;
    return switch (key) {
      case PREFIX, DELIMITER ->
          action != null && action.getScope() == Action.Scope.LISTING
              ? head.getParameter(key.getLocalName(), "")
              : null;
      case USER_ID -> request.formatUserId();
      case SECURE_TRANSPORT -> Boolean.toString(request.exchange.usesTls());
      case REFERER -> head.getHeader(HttpHeaderNames.REFERER);
      case ENCRYPTION, CUSTOMER_ALGORITHM ->
          (request.formHead == null ? head : request.formHead).getHeader(key.getLocalName());
    };
  }

  @Override
  public boolean continuesUpload() {
    return request.operation == Operation.UPLOAD_PART
        || request.operation == Operation.UPLOAD_PART_COPY
        || request.operation == Operation.COMPLETE_MULTIPART_UPLOAD;
  }
}
