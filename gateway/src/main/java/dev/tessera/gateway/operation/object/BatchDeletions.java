package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.BatchEntries;
import dev.tessera.gateway.operation.request.EarlierEntries;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** DeleteObjects. */
public record BatchDeletions(Store store) {

  /** No object has this entity tag. */
  private static final Condition FALSE_CONDITION = new Condition("none", false);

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
              store.admitBatch(
                  request,
                  allowedEntries.getFirst().getText("Key"),
                  allowedEntries.size(),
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
                return store
                    .writes()
                    .commitEntry(
                        request,
                        target,
                        key -> {
                          // This runs after the access key has been read again.
                          Authorizer.authorizeDeletion(request, name, object.findText("VersionId"));
                          return DeleteObjectOperation.createDeletion(
                              store, request, key, id, condition);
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
