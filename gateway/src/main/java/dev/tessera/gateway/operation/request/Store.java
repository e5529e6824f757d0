package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.admission.Permit;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.S3Error;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An event loop's backends, and the steps that its writes share. */
public record Store(
    MetadataClient metadata,
    BucketResolver buckets,
    RetryDeduplicator retries,
    BucketChanges bucketChanges,
    TransferResources transfers,
    Admission admission,
    ChangeAuditor auditor,
    DataKeys keys) {
  public FutureWrites writes() {
    return new FutureWrites(this);
  }

  public BodyReader bodies() {
    return new BodyReader(transfers, metadata);
  }

  public ObjectLookup objects() {
    return new ObjectLookup(metadata, buckets, admission);
  }

  /**
   * Returns the time for a stored timestamp. One wrong clock does not affect it: retention and
   * expiry periods start at it, so it throws unless two clocks agree.
   */
  public long getCurrentMillis() {
    return metadata
        .correctTime(System.currentTimeMillis())
        .orElseThrow(() ->
            Failures.createUnavailable("No two storage nodes that respond agree on the time."));
  }

  /**
   * Runs {@code write}, which commits {@code keyCount} keys of a request that has been read, unless
   * writes to the prefix of {@code name} are being shed.
   */
  public <T> CompletableFuture<T> admitBatch(
      Request request, String name, int keyCount, Supplier<CompletableFuture<T>> write) {
    return buckets
        .resolveBucket(request.head.bucket())
        .thenCompose(bucket -> {
          Permit permit = admitWrite(request, ObjectKey.of(bucket.id(), name), keyCount);
          return admission
              .admitLargeWrite(
                  request,
                  keyCount,
                  () -> {
                    permit.beginWait();
                    return write.get();
                  })
              .whenComplete((_, failure) -> permit.release(failure));
        });
  }

  /** Runs {@code scan}, which reads up to a page of rows, unless reads are being shed. */
  public <T> CompletableFuture<T> admitScan(Request request, Supplier<CompletableFuture<T>> scan) {
    Permit permit = admission.admitRead(request, Admission.LISTING_COST);
    return permit == null
        ? CompletableFuture.failedFuture(Failures.createSlowDown())
        : Futures.startOperation(scan).whenComplete((_, failure) -> permit.release(failure));
  }

  /** Commits a change of a bucket's settings, and returns its result whatever the status. */
  public CompletableFuture<MutationResult> writeSettings(Request request, Mutation mutation) {
    CompletableFuture<?> check =
        bucketChanges.checkRecreation(request, mutation.key().getBucketId());
    return (check == null ? CompletableFuture.completedFuture(true) : check)
        .thenCompose(_ ->
            writeAuditedMutation(
                request,
                mutation,
                retries.findInvocation(request, mutation, "", null),
                ChangeAuditor.listEvents(request, mutation)));
  }

  /** Returns the permit of a write, or throws {@code SlowDown}. */
  Permit admitWrite(Request request, ObjectKey key, int cost) {
    Permit permit = admission.admitWrite(request, key, cost);
    if (permit == null) {
      throw Failures.createSlowDown();
    }
    return permit;
  }

  /** Commits {@code mutation} after the audit log has saved its {@code events}. */
  CompletableFuture<MutationResult> writeAuditedMutation(
      Request request,
      Mutation mutation,
      @Nullable Invocation invocation,
      List<AuditEvent> events) {
    return auditor.recordAndWrite(
        request,
        events,
        () -> metadata.writeMutation(mutation, createWriteSource(request, invocation)));
  }

  /** Call it just before a mutation is sent. It throws if the client has already given up. */
  WriteSource createWriteSource(Request request, @Nullable Invocation invocation) {
    if (!request.isWaiting()) {
      throw S3Error.REQUEST_TIMEOUT.withMessage("The connection closed before the commit.");
    }
    request.trace.enterStage(Stage.COMMIT);
    return request.createWriteSource(request, invocation);
  }
}
