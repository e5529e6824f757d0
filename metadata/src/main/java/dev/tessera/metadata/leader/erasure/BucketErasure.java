package dev.tessera.metadata.leader.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.DeletedBuckets;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Removes what {@link DeletedBuckets} have left in a leader's group. */
record BucketErasure(
    LeaderTerm term, Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
  private static final int MAX_PAGE_UPLOAD_COUNT = 64;

  /** See {@link DeletedBuckets#listCandidateIds}. Fails if any rows remain. */
  CompletableFuture<Empty> eraseBuckets(boolean includesMoved) {
    return term.scanSnapshot(
            view -> DeletedBuckets.listCandidateIds(view, GroupState.readFrom(view), includesMoved))
        .thenCompose(bucketIds ->
            bucketIds.isEmpty() ? completedFuture(Empty.INSTANCE) : eraseIfDeleted(bucketIds));
  }

  /** Each of these buckets existed before the listing, and its ID is never used again. */
  private CompletableFuture<Empty> eraseIfDeleted(List<Long> bucketIds) {
    return term.completeOnScheduler(term.getNode().bucketLister().get())
        .thenCompose(buckets -> {
          Set<Long> deletedIds = new TreeSet<>(bucketIds);
          buckets.forEach(bucket -> deletedIds.remove(bucket.id()));
          CompletableFuture<Empty> erased = completedFuture(Empty.INSTANCE);
          for (long bucketId : deletedIds) {
            erased = erased.thenCompose(_ -> eraseBucket(bucketId));
          }
          return erased;
        });
  }

  private CompletableFuture<Empty> eraseBucket(long bucketId) {
    return term.scanSnapshot(view ->
            BucketFence.readFrom(view, bucketId).closed()
                ? listAborts(view, bucketId)
                : List.<Mutation>of())
        .thenCompose(aborts ->
            aborts.isEmpty()
                ? term.propose(new GroupCommand.EraseBucket(bucketId))
                    .thenApply(_ -> Empty.INSTANCE)
                : writer
                    .apply(aborts)
                    .thenCompose(statuses ->
                        statuses.contains(MutationStatus.OK)
                            ? eraseBucket(bucketId)
                            : failedFuture(
                                new RpcException(
                                    RpcException.Code.UNAVAILABLE,
                                    "Cannot abort the uploads of bucketId=" + bucketId))));
  }

  private static List<Mutation> listAborts(KeyValueView view, long bucketId) {
    return QueryEvaluator.listUploads(view, KeyRange.ofBucket(bucketId), "", MAX_PAGE_UPLOAD_COUNT)
        .stream()
        .<Mutation>map(upload -> new Mutation.AbortUpload(upload.key(), upload.record().uploadId()))
        .toList();
  }
}
