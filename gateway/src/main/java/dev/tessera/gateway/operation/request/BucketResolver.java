package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.WireVersions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns bucket names into IDs, and drives deletions. A cached ID is safe to use, because a bucket
 * is closed in its groups before its name is freed. Whoever meets a closed bucket finishes the
 * deletion attempt, so a gateway that dies during one blocks nobody.
 */
public final class BucketResolver {
  private static final int MAX_ATTEMPTS = 5;

  /** Less than the time for which the coordinators list a former ID. */
  private static final long FORMER_ID_NANOS = Duration.ofSeconds(60).toNanos();

  private static final int MAX_USED_ID_COUNT = 10_000;

  private final BucketRegistry registry;
  private final MetadataClient metadata;
  private final Map<Long, Long> firstUseNanosById = new HashMap<>();
  private final PendingLocks pendingLocks;

  public BucketResolver(BucketRegistry registry, MetadataClient metadata) {
    this.registry = registry;
    this.metadata = metadata;
    this.pendingLocks = new PendingLocks(registry, metadata);
  }

  /** Returns the cached bucket, which may be deleted, or else the current one. */
  CompletableFuture<Bucket> resolveBucket(String name) {
    Bucket cached = registry.getCachedBucket(name);
    return cached != null ? completedFuture(cached) : fetchBucket(name);
  }

  public CompletableFuture<Bucket> fetchBucket(String name) {
    return registry
        .fetchBucket(name)
        .thenApply(bucket -> bucket.orElseThrow(Failures::createNoSuchBucket));
  }

  /** Runs {@code action}, and again with the current bucket each time that it finds one closed. */
  public <T> CompletableFuture<T> withBucket(
      String name, Function<Bucket, CompletableFuture<T>> action) {
    return attemptAction(name, action, 1);
  }

  /** Returns the cached bucket if an operation can use it at once, or else null. */
  @Nullable Bucket findUsableBucket(String name) {
    Bucket cached = registry.getCachedBucket(name);
    return cached == null || cached.lockPending() ? null : cached;
  }

  /** Returns the bucket for an attempt, counted from 1. Only the first uses the cached one. */
  CompletableFuture<Bucket> resolveUsableBucket(String name, int attemptNumber) {
    return Futures.compose(
        Futures.startOperation(() ->
            attemptNumber == 1
                ? resolveBucket(name)
                : fetchBucket(name).thenCompose(this::resolveBucketState)),
        bucket ->
            bucket.lockPending()
                ? pendingLocks.storeLock(bucket).thenApply(_ -> bucket)
                : completedFuture(bucket));
  }

  static boolean allowsRetry(Throwable failure, int attemptNumber) {
    return Futures.unwrap(failure) instanceof BucketClosedException && attemptNumber < MAX_ATTEMPTS;
  }

  /**
   * Returns a time since which the bucket {@code name} has had no ID before {@code id}. A leader
   * cannot compare a stamp with the writes under another ID.
   */
  long getMinProofNanos(String name, long id) {
    long nowNanos = System.nanoTime();
    if (firstUseNanosById.size() > MAX_USED_ID_COUNT) {
      firstUseNanosById.clear();
    }
    long firstUseNanos = firstUseNanosById.computeIfAbsent(id, _ -> nowNanos);
    return registry.getFormerIds(name).isEmpty()
        ? Math.min(firstUseNanos, nowNanos - FORMER_ID_NANOS)
        : firstUseNanos;
  }

  RecreationDates getRecreationDates() {
    return new RecreationDates(registry, metadata);
  }

  /** Reads one key, which fails if the ID is closed. */
  public CompletableFuture<Boolean> checkOpen(Bucket bucket) {
    return metadata
        .getObject(ObjectKey.of(bucket.id(), ""), Requester.ALWAYS_WAITING)
        .thenApply(_ -> true);
  }

  public CompletableFuture<Boolean> hasNoVersions(Bucket bucket) {
    return new VersionClient(metadata).isBucketEmpty(bucket.id());
  }

  /**
   * Returns the coordinators' deadline for the change that {@code request} makes. The request may
   * have waited in a paused gateway until its client has continued elsewhere. So a group must
   * accept a write under the request's own deadline, after the coordinators' clock was read.
   */
  public CompletableFuture<Long> fetchDeadline(Request request) {
    return registry
        .fetchDeadline()
        .thenCompose(deadlineMillis -> {
          // A stamp misses a later change that has got its deadline but not yet written its check.
          if (request.exchange.canProbeClient()) {
            request.minProofNanos = System.nanoTime();
          }
          return writeCheck(
                  request,
                  Mutation.CheckAttempt.ORDER_CHECK,
                  request,
                  Invocations.findCheckedInvocation(request, "", metadata))
              .thenCompose(_ -> request.recheckAuthorization())
              .thenApply(_ -> deadlineMillis);
        });
  }

  /** Returns the registry for the change that {@code request} makes, at most once per SDK call. */
  public BucketRegistry getRegistry(Request request) {
    BucketRegistry attributed = registry.withActor(request.describeActor());
    Invocation invocation = Invocations.findCheckedInvocation(request, "", metadata);
    return invocation != null && metadata.allowsWireVersion(WireVersions.VERSION_3)
        ? attributed.withCall(
            new BucketCall(
                invocation.callHash(),
                invocation.attemptNumber(),
                invocation.signatureHash(),
                invocation.mayReuseId()))
        : attributed;
  }

  /** See {@link Invocations#mayBeRepeated}. */
  public boolean mayBeRepeated(Request request) {
    return Invocations.mayBeRepeated(request, metadata);
  }

  /** Returns whether a repetition of {@code request} gets the results of its applied mutations. */
  public boolean hasUniqueCall(Request request) {
    return mayBeRepeated(request) && !mayReuseId(request);
  }

  /** Returns whether {@code request} stores the rows of a call, and looks for them. */
  boolean hasCheckedCallRow(Request request) {
    return Invocations.hasCallRow(request, metadata)
        && Invocations.canIdentifyRetries(request, metadata);
  }

  /** See {@link Invocations#mayReuseId}. */
  boolean mayReuseId(Request request) {
    return Invocations.mayReuseId(request.head.headers(), metadata);
  }

  /** See {@link Invocations#hasUniqueId}. */
  boolean hasUniqueId(Request request) {
    return Invocations.hasUniqueId(request.head.headers(), metadata);
  }

  /** Records that the request's bucket change has succeeded, so that no retry repeats it. */
  CompletableFuture<Boolean> recordChange(Request request) {
    if (!metadata.allowsWireVersion(WireVersions.VERSION_3)) {
      return completedFuture(true);
    }
    request.hasChangedBucket = true;
    request.deadline = metadata.createDeadline();
    return checkAttempt(request);
  }

  /** Fails if a later attempt of the request's bucket change has passed this check. */
  public CompletableFuture<Boolean> checkAttempt(Request request) {
    return checkAttempt(request, Mutation.CheckAttempt.ORDER_CHECK.key(), "");
  }

  /**
   * Records the request's attempt at {@code key}, or fails if a later one has a record there.
   *
   * @param qualifier see {@link CallTarget#qualifier}
   */
  public CompletableFuture<Boolean> checkAttempt(Request request, ObjectKey key, String qualifier) {
    Invocation invocation = Invocations.findCheckedInvocation(request, qualifier, metadata);
    return invocation == null
        ? completedFuture(true)
        : writeCheck(request, new Mutation.CheckAttempt(key), null, invocation);
  }

  /** Like {@link #checkAttempt}, but also aborts the repetitions of the request's own attempt. */
  CompletableFuture<Boolean> rejectAttempt(Request request, ObjectKey key, String qualifier) {
    Invocation invocation = Invocations.findCheckedInvocation(request, qualifier, metadata);
    return invocation != null && mayBeRepeated(request)
        ? writeCheck(
            request,
            new Mutation.CheckAttempt(key),
            null,
            invocation.withKind(Invocation.Kind.REJECTION))
        : checkAttempt(request, key, qualifier);
  }

  CompletableFuture<Boolean> writeCheck(
      Request request,
      Mutation.CheckAttempt check,
      @Nullable ClientConnection connection,
      @Nullable Invocation invocation) {
    if (request.deadline == null) {
      request.deadline = metadata.createDeadline(); // It was rejected before its last byte.
    }
    return metadata
        .writeMutation(check, request.createWriteSource(connection, invocation))
        .thenApply(result -> {
          Failures.checkStatus(result.status());
          return true;
        });
  }

  /** Deletes a bucket, or fails with the reason why it remains. */
  public CompletableFuture<?> deleteBucket(Request request, Bucket bucket) {
    return fetchDeadline(request)
        .thenCompose(deadlineMillis -> getRegistry(request).startDeletion(bucket, deadlineMillis))
        .thenCompose(started -> decideDeletion(started.orElseThrow(Failures::createNoSuchBucket)))
        .thenAccept(Failures::checkStatus);
  }

  /** Returns whether an earlier attempt has started the deletion of a bucket that is now gone. */
  public CompletableFuture<Boolean> hasEarlierDeletion(Request request) {
    String name = request.head.bucket();
    return getRegistry(request)
        .fetchEarlierResult(name)
        .thenCompose(earlier ->
            earlier.isEmpty()
                ? completedFuture(false)
                : registry
                    .fetchBucket(name)
                    .thenApply(
                        current -> current.isEmpty() || current.get().id() != earlier.get().id()));
  }

  /** Returns whether {@code name} is taken, after deciding any deletion in progress. */
  public CompletableFuture<Boolean> existsAfterDeletion(String name) {
    return registry
        .fetchBucket(name)
        .thenCompose(bucket ->
            bucket.isPresent() && bucket.get().deleting()
                ? decideDeletion(bucket.get()).thenApply(status -> status != MutationStatus.OK)
                : completedFuture(bucket.isPresent()));
  }

  private <T> CompletableFuture<T> attemptAction(
      String name, Function<Bucket, CompletableFuture<T>> action, int attemptNumber) {
    return Futures.compose(resolveUsableBucket(name, attemptNumber), action)
        .exceptionallyCompose(failure ->
            allowsRetry(failure, attemptNumber)
                ? attemptAction(name, action, attemptNumber + 1)
                : failedFuture(failure));
  }

  /**
   * Brings the groups in line with the registry. If that deletes the bucket, the next attempt sees
   * it.
   */
  private CompletableFuture<Bucket> resolveBucketState(Bucket bucket) {
    if (bucket.deleting()) {
      return decideDeletion(bucket).thenApply(status -> bucket);
    } else if (bucket.deletionAttempt() > 0) {
      return metadata
          .reopenBucket(bucket.id(), bucket.deletionAttempt())
          .thenApply(status -> bucket);
    }
    return completedFuture(bucket);
  }

  /** Aborts the attempt if the dates of the bucket's objects have no known upper bound. */
  private CompletableFuture<Optional<Bucket>> finishDeletion(Bucket bucket, boolean isClosed) {
    OptionalLong dateMillis = getRecreationDates().computeLastDateMillis(bucket);
    return registry.finishDeletion(
        bucket, isClosed && dateMillis.isPresent(), dateMillis.orElse(0));
  }

  /**
   * Decides the bucket's current attempt. The result is {@code OK} exactly if the bucket is gone.
   */
  private CompletableFuture<MutationStatus> decideDeletion(Bucket bucket) {
    return metadata
        .closeBucket(bucket.id(), bucket.deletionAttempt())
        .thenCompose(status ->
            finishDeletion(bucket, status == MutationStatus.OK)
                .thenCompose(survivor ->
                    survivor.isEmpty()
                        ? completedFuture(MutationStatus.OK)
                        : metadata
                            .reopenBucket(bucket.id(), bucket.deletionAttempt())
                            .thenApply(_ ->
                                status == MutationStatus.OK
                                    ? MutationStatus.ATTEMPT_ABORTED
                                    : status)));
  }
}
