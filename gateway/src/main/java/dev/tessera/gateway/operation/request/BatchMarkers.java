package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects the former IDs under which the keys of one DeleteObjects attempt look for their call.
 *
 * <p>In a bucket with {@link #UNMARKED_ID_COUNT} or more deleted predecessors, the call stores a
 * marker row at the empty key before any row at another key. Former IDs expire from the oldest, so
 * every listed ID but that many of the oldest has had those predecessors. Without a marker, such an
 * ID has no row of the call.
 */
final class BatchMarkers {
  private static final int UNMARKED_ID_COUNT = 8;

  private final Request request;
  private final CallRows rows;
  private final Map<Long, CompletableFuture<List<FormerBucketId>>> selectionsByBucketId =
      new HashMap<>();

  /** {@code request} has an invocation ID. */
  BatchMarkers(Request request, CallRows rows) {
    this.request = request;
    this.rows = rows;
  }

  /**
   * Marks {@code bucketId} if it needs that, and returns those {@code formerIds} that may have
   * rows.
   */
  CompletableFuture<List<FormerBucketId>> selectFormerIds(
      long bucketId, List<FormerBucketId> formerIds) {
    CompletableFuture<List<FormerBucketId>> selection = selectionsByBucketId.get(bucketId);
    // A bucket that was closed may have been reopened.
    if (selection == null || selection.isCompletedExceptionally()) {
      selection = markAndSelect(bucketId, formerIds);
      selectionsByBucketId.put(bucketId, selection);
    }
    return selection;
  }

  private CompletableFuture<List<FormerBucketId>> markAndSelect(
      long bucketId, List<FormerBucketId> formerIds) {
    List<FormerBucketId> deletedIds =
        formerIds.stream()
            .filter(former -> former.id() != FormerBucketId.MISSING_BUCKET_ID)
            .toList();
    if (deletedIds.size() < UNMARKED_ID_COUNT) {
      return completedFuture(formerIds);
    }
    List<FormerBucketId> markedIds = deletedIds.subList(UNMARKED_ID_COUNT, deletedIds.size());
    List<FormerBucketId> selected = new ArrayList<>(formerIds);
    selected.removeAll(Set.copyOf(markedIds));
    return sendCheck(bucketId, Invocation.Kind.FINISHED_CHANGE)
        .thenCompose(_ ->
            CallRows.checkInPages(
                markedIds,
                CallRows.MAX_CHECK_COUNT,
                former ->
                    findMarker(former.id())
                        .thenApply(isMarked -> isMarked && selected.add(former))))
        .thenApply(_ -> selected);
  }

  /** Renews a marker that it finds, because the checks of the keys renew their rows. */
  private CompletableFuture<Boolean> findMarker(long bucketId) {
    return CallRows.ignoreClosedBucket(sendCheck(bucketId, Invocation.Kind.WRITE))
        .thenApply(_ -> false)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof CallAppliedException
                ? sendCheck(bucketId, Invocation.Kind.RENEWAL)
                : failedFuture(failure));
  }

  /**
   * A {@code FINISHED_CHANGE} with a new hash replaces the marker. A {@code WRITE} with a unique ID
   * stores nothing, and matches any marker of the call, whatever its attempt number and signature.
   */
  private CompletableFuture<Boolean> sendCheck(long bucketId, Invocation.Kind kind) {
    return rows.writeCheck(
        request,
        ObjectKey.of(bucketId, ""),
        new Invocation(
            ThreadLocalRandom.current().nextLong(),
            0,
            ~rows.getAttempt(request).getCallHash(),
            kind,
            kind == Invocation.Kind.WRITE,
            null,
            0));
  }
}
