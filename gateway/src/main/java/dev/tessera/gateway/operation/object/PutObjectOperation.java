package dev.tessera.gateway.operation.object;

import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.request.BodyReader;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.UploadOperation;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;

/** PutObject. */
public final class PutObjectOperation extends UploadOperation {
  private final NewObject object;

  private PutObjectOperation(Store store, Request request, NewObject object, Input input) {
    super(store, request, object.name(), input);
    this.object = object;
  }

  /** Throws if a header of {@code request} is invalid. */
  public static PutObjectOperation create(Store store, Request request) {
    S3Request head = request.head;
    return new PutObjectOperation(
        store,
        request,
        new NewObject(
            head.key(),
            StoredHeaders.extractHeaders(head),
            Tagging.parseHeader(head),
            WriteConditions.parseCondition(head),
            LockDocuments.parseHeaders(head, store)),
        new Input(
            request.exchange.getBody(),
            BodyReader.createUploadDigests(request, null),
            NewObject.LIMITS));
  }

  @Override
  protected Mutation createMutation(ObjectKey key, StoredContent stored) {
    return object.createMutation(key, stored, store.getCurrentMillis());
  }

  @Override
  protected void onCommitted(Mutation mutation, MutationResult result) {
    ObjectRecord stored = NewObject.getCommittedObject(mutation, result);
    request.sendResponse(NewObject.setResponseHeaders(request, new S3Response(200), stored));
  }
}
