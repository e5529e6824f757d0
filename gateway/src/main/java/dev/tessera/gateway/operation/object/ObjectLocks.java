package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.bucket.BucketSettingsOperations;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operations on the retention and the legal hold of one version. */
public record ObjectLocks(Store store, BucketSettingsOperations settings) {
  private static final int MAX_DOCUMENT_BYTES = 4 << 10;

  /** Adds the parts of {@code lock} that the request's credentials may read to {@code response}. */
  static void setHeaders(Request request, ObjectLock lock, S3Response response) {
    S3Request head = request.head;
    Retention retention = lock.retention();
    if (retention != null
        && Authorizer.isAllowed(request, Action.GET_OBJECT_RETENTION, head.bucket(), head.key())) {
      response
          .setHeader(LockDocuments.MODE, retention.mode().name())
          .setHeader(
              LockDocuments.RETAIN_UNTIL,
              Instant.ofEpochMilli(retention.retainUntilMillis()).toString());
    }
    if (lock.legalHold() != ObjectLock.LegalHold.UNSET
        && Authorizer.isAllowed(request, Action.GET_OBJECT_LEGAL_HOLD, head.bucket(), head.key())) {
      response.setHeader(LockDocuments.LEGAL_HOLD, lock.legalHold().name());
    }
  }

  public CompletableFuture<S3Response> getRetention(Request request) {
    return getLock(request)
        .thenApply(lock -> {
          Retention retention = lock.retention();
          if (retention == null) {
            throw S3Error.NO_SUCH_OBJECT_LOCK_CONFIGURATION.withMessage(
                "The version has no retention.");
          }
          return S3Response.ofXml(
              new XmlWriter("Retention")
                  .writeElement("Mode", retention.mode().name())
                  .writeTimestamp("RetainUntilDate", retention.retainUntilMillis()));
        });
  }

  public CompletableFuture<S3Response> getLegalHold(Request request) {
    return getLock(request)
        .thenApply(lock -> {
          if (lock.legalHold() == ObjectLock.LegalHold.UNSET) {
            throw S3Error.NO_SUCH_OBJECT_LOCK_CONFIGURATION.withMessage(
                "The version has no legal hold.");
          }
          return S3Response.ofXml(
              new XmlWriter("LegalHold").writeElement("Status", lock.legalHold().name()));
        });
  }

  public CompletableFuture<S3Response> putRetention(Request request) {
    VersionId id = VersionHeaders.findVersionId(request.head);
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, "Retention")
        .thenCompose(document -> {
          Retention retention = LockDocuments.parseRetention(document, store.getCurrentMillis());
          return commitChange(
              request,
              key ->
                  new Mutation.SetRetention(
                      key,
                      id,
                      retention,
                      Authorizer.bypassesGovernance(request, request.head.key())));
        });
  }

  public CompletableFuture<S3Response> putLegalHold(Request request) {
    VersionId id = VersionHeaders.findVersionId(request.head);
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, "LegalHold")
        .thenApply(document ->
            LockDocuments.parseLegalHold(
                document.checkChildren("Status").getText("Status"), S3Error.MALFORMED_XML))
        .thenCompose(
            hold -> commitChange(request, key -> new Mutation.SetLegalHold(key, id, hold)));
  }

  private CompletableFuture<S3Response> commitChange(
      Request request, Function<ObjectKey, Mutation> mutation) {
    return store
        .writes()
        .admitAndCommit(request, request.head.key(), mutation)
        .thenApply(result -> VersionHeaders.setVersion(new S3Response(200), result.version()));
  }

  private CompletableFuture<ObjectLock> getLock(Request request) {
    return store
        .objects()
        .getObject(request)
        .thenCompose(object ->
            object.lock() != null
                ? completedFuture(object.getLock())
                : settings
                    .getSettings(request)
                    .thenApply(current -> {
                      Failures.checkStatus(
                          current.lockEnabled()
                              ? MutationStatus.OK
                              : MutationStatus.LOCK_NOT_ENABLED);
                      return ObjectLock.NONE;
                    }));
  }
}
