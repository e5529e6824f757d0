package dev.tessera.gateway.operation.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.BodyReader;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.operation.request.WriteOperation;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.S3Response;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** DeleteObject. */
public final class DeleteObjectOperation extends WriteOperation implements ByteSource.Listener {
  private final Condition condition;
  private final @Nullable VersionId versionId;
  private final PayloadDigests digests;

  /** Throws if a header or parameter of {@code request} is invalid. */
  public DeleteObjectOperation(Store store, Request request) {
    super(store, request, CallTarget.ofKey(request.head.key()));
    condition = WriteConditions.parseCondition(request.head);
    versionId = VersionHeaders.findVersionId(request.head);
    BodyReader.checkLength(request.exchange.getBody().getLength(), 0);
    digests = BodyReader.createDocumentDigests(request);
  }

  /** Returns the deletion of {@code versionId}, or of the current object if that is null. */
  static Mutation createDeletion(
      Store store,
      Request request,
      ObjectKey key,
      @Nullable VersionId versionId,
      Condition condition) {
    return versionId == null
        ? new Mutation.DeleteObject(key, condition, store.getCurrentMillis())
        : new Mutation.DeleteVersion(
            key,
            versionId,
            condition,
            Authorizer.bypassesGovernance(request, new String(key.getName(), UTF_8)));
  }

  /** The end of the body, which must be empty, fixes the write's deadline. */
  @Override
  protected void readInput() {
    request.exchange.getBody().startRead(1, this);
  }

  @Override
  public void onBytesRead(ByteBuf bytes) {
    int length = bytes.readableBytes();
    bytes.release();
    try {
      BodyReader.checkLength(length, 0);
      digests.verifyDigests(request.exchange.getBody().getTrailers());
    } catch (RuntimeException | Error failure) {
      fail(failure);
      return;
    }
    commit();
  }

  @Override
  public void onReadFailed(Throwable failure) {
    fail(failure);
  }

  @Override
  protected Mutation createMutation(ObjectKey key) {
    return createDeletion(store, request, key, versionId, condition);
  }

  @Override
  protected void onCommitted(Mutation mutation, MutationResult result) {
    VersionInfo version =
        result.version() == null && versionId != null
            ? new VersionInfo(versionId, false, 0)
            : result.version();
    request.sendResponse(VersionHeaders.setVersion(new S3Response(204), version));
  }
}
