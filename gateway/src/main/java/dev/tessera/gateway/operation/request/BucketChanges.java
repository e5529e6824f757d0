package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Orders a request's change of the coordinators' buckets, and makes it once per SDK call. */
public final class BucketChanges {
  /** Above the age of any write, and below the time for which a former ID is listed. */
  private static final long MAX_WRITE_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int MAX_USED_ID_COUNT = 10_000;

  private final BucketRegistry registry;
  private final MetadataClient metadata;
  private final BucketResolver buckets;
  private final CallRows rows;

  /** Only for the buckets whose name has former IDs. */
  private final Map<Long, Long> firstUseNanosById = new HashMap<>();

  public BucketChanges(
      BucketRegistry registry,
      MetadataClient metadata,
      BucketResolver buckets,
      RetryDeduplicator retries) {
    this.registry = registry;
    this.metadata = metadata;
    this.buckets = buckets;
    this.rows = retries.getRows();
  }

  /** Runs {@code change} with the registry and the deadline in milliseconds for {@code request}. */
  public <T> CompletableFuture<T> commitChange(
      Request request, BiFunction<BucketRegistry, Long, CompletableFuture<T>> change) {
    return fetchDeadline(request)
        .thenCompose(deadlineMillis -> change.apply(getRegistry(request), deadlineMillis));
  }

  /**
   * Returns the coordinators' deadline for the change that {@code request} makes. The request may
   * have waited in a paused gateway until its client has continued elsewhere. So a group must
   * accept a write under the request's own deadline, after the coordinators' clock was read.
   *
   * <p>The same write before that reading lets an earlier request notice this one, should it get a
   * higher deadline.
   */
  private CompletableFuture<Long> fetchDeadline(Request request) {
    // A stamp without an arrival time cannot follow the request's own first write for long.
    CompletableFuture<?> announced =
        hasArrivalTimes() ? checkOrder(request, /* isCheckOnly= */ false) : completedFuture(true);
    return announced
        .thenCompose(_ -> registry.fetchDeadline())
        .thenCompose(deadlineMillis ->
            CompletableFuture.allOf(
                    checkOrder(request, /* isCheckOnly= */ false),
                    rows.checkBucketChange(request, Invocation.Kind.WRITE))
                .thenCompose(_ -> request.recheckAuthorization())
                .thenApply(_ -> deadlineMillis));
  }

  /**
   * Fails if the write {@code request} has waited while its bucket was deleted and created again,
   * because the leader of {@code bucketId} knows no write under the earlier ID. Returns null if the
   * ID is known to be older than the request.
   */
  public @Nullable CompletableFuture<?> checkRecreation(Request request, long bucketId) {
    if (registry.getFormerIds(request.head.bucket()).isEmpty()) {
      return null;
    }
    if (firstUseNanosById.size() > MAX_USED_ID_COUNT) {
      firstUseNanosById.clear();
    }
    long firstUseNanos = firstUseNanosById.computeIfAbsent(bucketId, _ -> System.nanoTime());
    long readNanos = request.getReadNanos();
    return firstUseNanos < readNanos - MAX_WRITE_AGE_NANOS
            || firstUseNanos < Math.min(readNanos, request.pollArrivalNanos())
        ? null
        : checkOrder(request, /* isCheckOnly= */ true);
  }

  /** Fails if a change of the request's bucket has overtaken it. */
  private CompletableFuture<?> checkOrder(Request request, boolean isCheckOnly) {
    // Gateways of earlier releases order the changes of all buckets at one key.
    Mutation check =
        hasArrivalTimes()
            ? Mutation.CheckAttempt.ofBucketName(request.head.bucket())
            : Mutation.CheckAttempt.ORDER_CHECK;
    return metadata
        .writeMutation(
            check, new WriteSource(requireNonNull(request.deadline), request, null, isCheckOnly))
        .thenAccept(result -> Failures.checkStatus(result.status()));
  }

  private boolean hasArrivalTimes() {
    return metadata.allowsWireVersion(Arrival.WIRE_VERSION);
  }

  /** Returns the registry for the change that {@code request} makes, at most once per SDK call. */
  private BucketRegistry getRegistry(Request request) {
    BucketRegistry attributed = registry.withActor(request.describeActor());
    Invocation invocation = findInvocation(request);
    return invocation == null
        ? attributed
        : attributed.withCall(
            new BucketCall(
                invocation.callHash(),
                invocation.attemptNumber(),
                invocation.signatureHash(),
                invocation.mayReuseId()));
  }

  /** Deletes a bucket, or fails with the reason why it remains. */
  public CompletableFuture<?> deleteBucket(Request request, Bucket bucket) {
    return commitChange(
            request,
            (attributed, deadlineMillis) -> attributed.startDeletion(bucket, deadlineMillis))
        .thenCompose(
            started -> buckets.decideDeletion(started.orElseThrow(Failures::createNoSuchBucket)))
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

  private @Nullable Invocation findInvocation(Request request) {
    return rows.findCheckedInvocation(request, "", Invocation.Kind.WRITE);
  }
}
