package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of the bucket commands. {@link BucketRegistry} states their results. */
final class BucketCommands {
  static final int MAX_BUCKET_COUNT = 10_000;

  /** Every node holds all configuration documents, so their total is limited. */
  static final int MAX_TOTAL_CONFIGURATION_CHARS = 2_000_000;

  /** Each former ID of a name costs every SDK write to it a check. */
  static final int MAX_FORMER_ID_COUNT_PER_NAME = 1_024;

  /** Every node holds all former IDs. The existing buckets can still be deleted beyond this. */
  static final int MAX_FORMER_ID_COUNT = 50_000;

  private BucketCommands() {}

  static Edit createBucket(
      ClusterState state, Command.CreateBucket command, long id, long nowMillis) {
    String name = command.name();
    if (state.buckets().containsKey(name)) {
      return Edit.NONE;
    }
    if (state.buckets().size() >= MAX_BUCKET_COUNT) {
      throw Edit.createRejection("The cluster has its maximum bucketCount=" + MAX_BUCKET_COUNT);
    }
    checkFormerIdCounts(state, name);
    Bucket bucket = new Bucket(name, id, nowMillis, 0, false, List.of(), 0, command.enablesLock());
    return state.formerBucketIds().containsKey(FormerBucketId.ANY_NAME)
        ? new Edit(
            List.of(
                addFormerId(state, name, FormerBucketId.MISSING_BUCKET_ID),
                new StateChange.PutBucket(bucket)),
            toResult(bucket))
        : putBucket(bucket);
  }

  /** A former ID that was removed early would let an SDK call apply again. */
  private static void checkFormerIdCounts(ClusterState state, String name) {
    int nameCount = state.formerBucketIds().getOrDefault(name, List.of()).size();
    int totalCount = state.formerBucketIds().values().stream().mapToInt(List::size).sum();
    if (nameCount >= MAX_FORMER_ID_COUNT_PER_NAME || totalCount >= MAX_FORMER_ID_COUNT) {
      throw new RpcException(
          RpcException.Code.ABORTED,
          "Too many buckets were deleted recently: bucket=%s has formerIdCount=%d of totalCount=%d"
              .formatted(name, nameCount, totalCount));
    }
  }

  static Edit finishCreation(ClusterState state, Command.FinishCreation command) {
    Bucket bucket = findBucket(state, command.name(), command.id());
    return bucket != null && bucket.lockPending()
        ? putBucket(bucket.withLockPending(false))
        : new Edit(List.of(), toResult(bucket));
  }

  static Edit configureBucket(ClusterState state, Command.ConfigureBucket command) {
    Bucket bucket = findBucket(state, command.name(), command.id());
    if (bucket == null) {
      return Edit.NONE;
    }
    List<Attribute> configuration = new ArrayList<>(bucket.configuration());
    configuration.removeIf(document -> document.name().equals(command.document()));
    if (command.value() != null) {
      configuration.add(new Attribute(command.document(), command.value()));
    }
    long totalChars =
        state.buckets().values().stream()
                .mapToLong(other -> countChars(other.configuration()))
                .sum()
            - countChars(bucket.configuration())
            + countChars(configuration);
    if (totalChars > MAX_TOTAL_CONFIGURATION_CHARS) {
      throw Edit.createRejection(
          "The configuration of all buckets would have %d characters; the limit is %d"
              .formatted(totalChars, MAX_TOTAL_CONFIGURATION_CHARS));
    }
    return putBucket(bucket.withConfiguration(configuration));
  }

  static Edit startDeletion(ClusterState state, Command.StartDeletion command) {
    Bucket bucket = findBucket(state, command.name(), command.id());
    if (bucket == null) {
      return Edit.NONE;
    }
    int attempt = bucket.deletionAttempt() + (bucket.deleting() ? 0 : 1);
    return putBucket(
        bucket.withDeletion(
            attempt, true, Math.max(bucket.deletionDeadlineMillis(), command.deadlineMillis())));
  }

  static Edit finishDeletion(ClusterState state, Command.FinishDeletion command, long nowMillis) {
    Bucket bucket = findBucket(state, command.name(), command.id());
    if (bucket == null || !bucket.deleting() || bucket.deletionAttempt() != command.attempt()) {
      return new Edit(List.of(), toResult(bucket));
    }
    if (!command.delete() || nowMillis > bucket.deletionDeadlineMillis()) {
      return putBucket(bucket.withDeletion(bucket.deletionAttempt(), false, 0));
    }
    return new Edit(
        List.of(
            addFormerId(state, bucket.name(), bucket.id(), command.dateMillis()),
            new StateChange.RemoveBucket(bucket.name())),
        null);
  }

  static Edit recordMissingBucket(ClusterState state, String name) {
    Bucket bucket = state.buckets().get(name);
    if (bucket != null) {
      return new Edit(List.of(), toResult(bucket));
    }
    if (state.formerBucketIds().size() > MAX_BUCKET_COUNT
        && !name.equals(FormerBucketId.ANY_NAME)) {
      throw new RpcException(
          RpcException.Code.ABORTED,
          "More than nameCount=" + MAX_BUCKET_COUNT + " bucket names have former IDs");
    }
    return Edit.of(addFormerId(state, name, FormerBucketId.MISSING_BUCKET_ID));
  }

  /** {@link FormerIdExpiry} removes it again. */
  private static StateChange addFormerId(ClusterState state, String name, long id) {
    return addFormerId(state, name, id, 0);
  }

  private static StateChange addFormerId(
      ClusterState state, String name, long id, long dateMillis) {
    List<FormerBucketId> ids =
        new ArrayList<>(state.formerBucketIds().getOrDefault(name, List.of()));
    ids.removeIf(former -> former.id() == id);
    ids.add(new FormerBucketId(id, state.version(), dateMillis));
    return new StateChange.PutFormerIds(name, ids);
  }

  private static @Nullable Bucket findBucket(ClusterState state, String name, long id) {
    Bucket bucket = state.buckets().get(name);
    return bucket != null && bucket.id() == id ? bucket : null;
  }

  private static long countChars(List<Attribute> documents) {
    return documents.stream()
        .mapToLong(document -> (long) document.name().length() + document.value().length())
        .sum();
  }

  private static Edit putBucket(Bucket bucket) {
    return new Edit(List.of(new StateChange.PutBucket(bucket)), toResult(bucket));
  }

  /** Omits the configuration, because every coordinator keeps thousands of results on its heap. */
  private static @Nullable Bucket toResult(@Nullable Bucket bucket) {
    return bucket == null ? null : bucket.withConfiguration(List.of());
  }
}
