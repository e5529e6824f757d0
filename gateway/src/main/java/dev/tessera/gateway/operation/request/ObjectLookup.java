package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.admission.Permit;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the record of an object or of one of its versions. */
public record ObjectLookup(MetadataClient metadata, BucketResolver buckets, Admission admission) {
  /** Returns the object or the version that the request's URI names. */
  public CompletableFuture<ObjectRecord> getObject(Request request) {
    S3Request head = request.head;
    Supplier<CompletableFuture<ObjectRecord>> read =
        () -> getObject(request, head.bucket(), head.key(), VersionHeaders.findVersionId(head));
    // A write is shed only by its own admission, because SlowDown promises that it did not apply.
    if (request.exchange.getRequest().mayWrite()) {
      return read.get();
    }
    Permit permit = admission.admitRead(request, 1);
    return permit == null
        ? failedFuture(Failures.createSlowDown())
        : Futures.startOperation(read).whenComplete((_, failure) -> permit.release(failure));
  }

  /**
   * Returns version {@code id}, or the current object if that is null, with the modification time
   * that its {@code Last-Modified} shows. Never returns a delete marker.
   */
  public CompletableFuture<ObjectRecord> getObject(
      Request request, String bucketName, String name, @Nullable VersionId id) {
    return buckets.withBucket(
        bucketName,
        bucket -> {
          ObjectKey key = ObjectKey.of(bucket.id(), name);
          DateLimits limits = metadata.getDateLimits();
          request.trace.enterStage(Stage.METADATA_READ);
          return metadata
              .readQuery(createQuery(key, id), request)
              .thenApply(result -> {
                request.trace.enterStage(Stage.PROCESSING);
                return selectObject(
                    request,
                    key,
                    id,
                    limits,
                    result.findObject().orElseThrow(() -> VersionHeaders.createNotFound(id)));
              });
        });
  }

  public static Query createQuery(ObjectKey key, @Nullable VersionId id) {
    return id == null ? new Query.GetObject(key) : new Query.GetVersion(key, id);
  }

  /**
   * Turns the {@code stored} record into the result of {@link #getObject}. {@code limits} are from
   * before its read.
   */
  public ObjectRecord selectObject(
      Request request,
      ObjectKey key,
      @Nullable VersionId id,
      DateLimits limits,
      ObjectRecord stored) {
    // Any other ID than null has only ever named one content.
    request.lostDates =
        id == null || id.isNull()
            ? LostDates.selectForKey(metadata.getLostDates(), key)
            : List.of();
    return selectDate(
        LostDates.markConflict(
            request.lostDates, VersionHeaders.requireObject(Optional.of(stored), id)),
        key,
        limits);
  }

  /** Returns false if the client's copy of {@code object} is current. Throws if a match fails. */
  public boolean checkModified(Request request, Preconditions preconditions, ObjectRecord object) {
    return preconditions.checkModified(
        object.summary().etag(),
        object.getChangedMillis(),
        dateSeconds ->
            request.lostDates.stream().anyMatch(lost -> lost.containsSecond(dateSeconds)));
  }

  private static ObjectRecord selectDate(ObjectRecord object, ObjectKey key, DateLimits limits) {
    return object.replacedMillis() == 0
        ? object
        : object.withLastModified(object.getDateRange().selectMillis(limits.getLimitMillis(key)));
  }
}
