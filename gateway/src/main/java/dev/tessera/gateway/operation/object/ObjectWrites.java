package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.BatchEntries;
import dev.tessera.gateway.operation.request.EarlierEntries;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.transfer.ContentWriter.Limits;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PutObject, DeleteObject and DeleteObjects. */
public record ObjectWrites(Store store) {

  /** No object has this entity tag. */
  private static final Condition FALSE_CONDITION = new Condition("none", false);

  /** Creates the digests of an uploaded body, with the checksum {@code algorithm} if not null. */
  static PayloadDigests createBodyDigests(Request request, @Nullable ChecksumAlgorithm algorithm) {
    S3Request head = request.head;
    // Without either header HTTP defines the body as empty, which would erase the object.
    if (!head.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
        && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      throw S3Error.MISSING_CONTENT_LENGTH.withMessage("An upload requires Content-Length.");
    }
    DeclaredChecksum declared = DeclaredChecksum.findChecksum(head);
    return PayloadDigests.create(
        head,
        request.signing.sha256(),
        declared,
        algorithm == null && declared == null
            ? DeclaredChecksum.findRequestedAlgorithm(head)
            : algorithm);
  }

  public CompletableFuture<S3Response> putObject(Request request) {
    S3Request head = request.head;
    return writeObject(
            request,
            new NewObject(
                head.key(),
                StoredHeaders.extractHeaders(head),
                Tagging.parseHeader(head),
                WriteConditions.parseCondition(head),
                LockDocuments.parseHeaders(head, store)),
            request.exchange.getBody(),
            createBodyDigests(request, null),
            Limits.ofInlineThreshold(Store.MAX_INLINE_BYTES))
        .thenApply(object ->
            Checksums.setHeaders(
                VersionHeaders.setNewVersion(new S3Response(200), object)
                    .setEtag(object.summary().etag()),
                object.checksum()));
  }

  /** Everything about an object to create except its bytes. */
  record NewObject(
      String name,
      List<Attribute> headers,
      List<Attribute> tags,
      Condition condition,
      @Nullable ObjectLock lock) {}

  /** Stores {@code source} and commits it as an object. */
  CompletableFuture<ObjectRecord> writeObject(
      Request request, NewObject target, ByteSource source, PayloadDigests digests, Limits limits) {
    return store.uploadContent(
        request,
        target.name,
        source,
        digests,
        limits,
        stored -> commitObject(request, target, stored));
  }

  public CompletableFuture<S3Response> deleteObject(Request request) {
    Condition condition = WriteConditions.parseCondition(request.head);
    VersionId id = VersionHeaders.findVersionId(request.head);
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ ->
            store.admitAndCommit(
                request,
                request.head.key(),
                key -> createDeletion(request, request.head.key(), key, id, condition)))
        .thenApply(result ->
            VersionHeaders.setVersion(
                new S3Response(204),
                result.version() == null && id != null
                    ? new VersionInfo(id, false, 0)
                    : result.version()));
  }

  public CompletableFuture<S3Response> deleteObjects(Request request) {
    return store
        .bodies()
        .readXml(request, XmlElement.MAX_DOCUMENT_BYTES, "Delete")
        .thenCompose(document -> {
          List<XmlElement> objects = BatchEntries.parseEntries(document);
          boolean isQuiet = "true".equalsIgnoreCase(document.findText("Quiet"));
          Function<Set<CallTarget>, CompletableFuture<S3Response>> deleteAll =
              deletedObjects -> {
                List<CompletableFuture<Deletion>> deletions =
                    objects.stream()
                        .map(object -> deleteListedObject(request, object, deletedObjects))
                        .toList();
                return CompletableFuture.allOf(deletions.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> {
                      checkRedirects(request, deletions);
                      S3Response response = createDeleteResult(objects, deletions, isQuiet);
                      return deletions.stream().allMatch(done -> done.resultNow().error() == null)
                          ? completedFuture(response)
                          : store.retries().recordBatchErrors(request).thenApply(_ -> response);
                    });
              };
          List<XmlElement> allowedEntries = selectAllowedEntries(request, objects);

          // One admission covers the batch, because SDKs do not retry the errors of single keys. A
          // denied key must not count against its prefix.
          if (allowedEntries.isEmpty()) {
            return deleteAll.apply(Set.of());
          }
          CompletableFuture<S3Response> result =
              store.admitWrite(
                  request,
                  allowedEntries.getFirst().getText("Key"),
                  () ->
                      store
                          .retries()
                          .checkBatch(request)
                          .thenCompose(_ ->
                              new EarlierEntries(store).findDeletedObjects(request, allowedEntries))
                          .thenCompose(deleteAll));
          return store.retries().checkMissingBucket(request, allowedEntries, result);
        });
  }

  private static List<XmlElement> selectAllowedEntries(Request request, List<XmlElement> entries) {
    return entries.stream()
        .filter(entry ->
            Authorizer.allowsDeletion(request, entry.getText("Key"), entry.findText("VersionId")))
        .toList();
  }

  private CompletableFuture<ObjectRecord> commitObject(
      Request request, NewObject target, StoredContent stored) {
    ObjectRecord object =
        new ObjectRecord(
            stored.createSummary(store.getCurrentMillis()),
            stored.content(),
            target.headers,
            target.tags,
            stored.checksum(),
            null,
            null,
            target.lock);
    return store
        .commitMutation(
            request, target.name, key -> new Mutation.PutObject(key, object, target.condition))
        .thenApply(result -> object.withVersion(result.version()));
  }

  private Mutation createDeletion(
      Request request, String name, ObjectKey key, @Nullable VersionId id, Condition condition) {
    return id == null
        ? new Mutation.DeleteObject(key, condition, store.getCurrentMillis())
        : new Mutation.DeleteVersion(
            key, id, condition, Authorizer.bypassesGovernance(request, name));
  }

  /** The result of one entry of DeleteObjects, with the version that it added or removed. */
  private record Deletion(@Nullable VersionInfo version, @Nullable S3Exception error) {}

  private CompletableFuture<Deletion> deleteListedObject(
      Request request, XmlElement object, Set<CallTarget> deletedObjects) {
    return completedFuture(object.getText("Key"))
        .thenCompose(name -> {
          Names.checkKeyLength(name);
          VersionId id = VersionHeaders.parseVersionId(object.findText("VersionId"));
          if (object.findText("Size") != null || object.findText("LastModifiedTime") != null) {
            throw S3Error.NOT_IMPLEMENTED.withMessage("The only supported condition is ETag.");
          }
          Condition requested = WriteConditions.createCondition(object.findText("ETag"), false);
          // Its group returns the stored result instead, if this entry was the one that applied.
          Condition condition =
              object.findText("ETag") != null
                      && deletedObjects.contains(CallTarget.ofObject(object))
                  ? FALSE_CONDITION
                  : requested;
          CallTarget target = CallTarget.ofEntry(object);
          CompletableFuture<MutationResult> commit =
              Futures.startOperation(() -> {
                Authorizer.authorizeDeletion(request, name, object.findText("VersionId"));
                return store.commitMutation(
                    request,
                    target,
                    key -> {
                      // This runs after the access key has been read again.
                      Authorizer.authorizeDeletion(request, name, object.findText("VersionId"));
                      return createDeletion(request, name, key, id, condition);
                    });
              });
          // A missing bucket fails the whole call, which is then recorded once.
          return commit.exceptionallyCompose(failure ->
              Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
                  ? commit
                  : store.retries().rejectTarget(request, target, failure));
        })
        .handle((result, failure) ->
            failure == null
                ? new Deletion(result.version(), null)
                : new Deletion(
                    null, Failures.toS3Exception(failure, request.exchange.getRequestId())));
  }

  /**
   * Redirects the whole request if an entry needs that as its proof. The repetition must not apply
   * an entry again, which only the rows of an SDK call can prevent.
   */
  private void checkRedirects(Request request, List<CompletableFuture<Deletion>> deletions) {
    List<@Nullable S3Exception> errors = new ArrayList<>();
    deletions.forEach(deletion -> errors.add(deletion.resultNow().error()));
    for (S3Exception error : errors) {
      if (error != null && error.getError() == S3Error.TEMPORARY_REDIRECT) {
        boolean mayHaveApplied =
            errors.stream().anyMatch(other -> other == null || other.getError().getStatus() >= 500);
        throw mayHaveApplied
                && (!request.getClient().mayBeRepeated() || request.getClient().mayReuseId())
            ? Failures.createUnavailable("Some keys may not be deleted.")
            : error;
      }
    }
  }

  private static S3Response createDeleteResult(
      List<XmlElement> objects, List<CompletableFuture<Deletion>> deletions, boolean quiet) {
    XmlWriter xml = new XmlWriter("DeleteResult");
    for (int index = 0; index < objects.size(); index++) {
      XmlElement object = objects.get(index);
      S3Exception error = deletions.get(index).resultNow().error();
      VersionInfo version = deletions.get(index).resultNow().version();
      // A transient failure fails the whole request, which makes the client retry it.
      if (error != null && error.getError().getStatus() == 503) {
        throw Failures.createUnavailable("Some keys may not be deleted.");
      } else if (error != null && error.getError() == S3Error.NO_SUCH_BUCKET) {
        throw error;
      }
      if (error != null || !quiet) {
        String element = error == null ? "Deleted" : "Error";
        xml.openElement(element)
            .writeElement("Key", object.getText("Key"))
            .writeElement("VersionId", object.findText("VersionId"));
        if (version != null && version.deleteMarker()) {
          xml.writeElement("DeleteMarker", true)
              .writeElement("DeleteMarkerVersionId", version.id().format());
        }
        if (error != null) {
          xml.writeElement("Code", error.getError().getCode())
              .writeElement("Message", error.getDetail());
        }
        xml.closeElement(element);
      }
    }
    return S3Response.ofXml(xml);
  }
}
