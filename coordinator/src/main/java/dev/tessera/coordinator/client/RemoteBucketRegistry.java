package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.FormerBucketId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One event loop's view of the buckets in a {@link CoordinatorClient}. */
final class RemoteBucketRegistry implements BucketRegistry {
  private final CoordinatorClient client;
  private final Executor loop;
  private final String actor;
  private final @Nullable BucketCall call;

  RemoteBucketRegistry(CoordinatorClient client, Executor loop, String actor) {
    this(client, loop, actor, null);
  }

  private RemoteBucketRegistry(
      CoordinatorClient client, Executor loop, String actor, @Nullable BucketCall call) {
    this.call = call;
    this.client = client;
    this.loop = loop;
    this.actor = actor;
  }

  @Override
  public BucketRegistry withActor(String newActor) {
    return new RemoteBucketRegistry(client, loop, newActor, call);
  }

  @Override
  public BucketRegistry withCall(BucketCall newCall) {
    return new RemoteBucketRegistry(client, loop, actor, newCall);
  }

  /** No bucket has this ID, and no leader issues this deadline, so it aborts no other change. */
  @Override
  public CompletableFuture<Optional<Bucket>> fetchEarlierResult(String name) {
    return call == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : executeCommand(
            new Command.StartDeletion(
                name, FormerBucketId.MISSING_BUCKET_ID, Long.MAX_VALUE - 1, call));
  }

  @Override
  public @Nullable Bucket getCachedBucket(String name) {
    return client.getState().buckets().get(name);
  }

  @Override
  public CompletableFuture<Optional<Bucket>> fetchBucket(String name) {
    return client
        .fetchState(loop)
        .thenApply(state -> Optional.ofNullable(state.buckets().get(name)));
  }

  @Override
  public CompletableFuture<List<Bucket>> listBuckets() {
    return client.fetchState(loop).thenApply(ClusterState::listBuckets);
  }

  @Override
  public CompletableFuture<Long> fetchDeadline() {
    return client.fetchDeadline(loop);
  }

  @Override
  public CompletableFuture<Optional<Bucket>> createBucket(
      String name, boolean enablesLock, long deadlineMillis) {
    return executeCommand(new Command.CreateBucket(name, deadlineMillis, enablesLock, call));
  }

  @Override
  public CompletableFuture<Optional<Bucket>> finishCreation(Bucket bucket) {
    return executeCommand(new Command.FinishCreation(bucket.name(), bucket.id()));
  }

  @Override
  public CompletableFuture<Optional<Bucket>> configureBucket(
      Bucket bucket, String name, @Nullable String value, long deadlineMillis) {
    return executeCommand(
        new Command.ConfigureBucket(bucket.name(), bucket.id(), name, value, deadlineMillis, call));
  }

  @Override
  public CompletableFuture<?> awaitPropagation() {
    return client.awaitPropagation(loop);
  }

  @Override
  public CompletableFuture<Optional<Bucket>> startDeletion(Bucket bucket, long deadlineMillis) {
    return executeCommand(
        new Command.StartDeletion(bucket.name(), bucket.id(), deadlineMillis, call));
  }

  @Override
  public CompletableFuture<Optional<Bucket>> finishDeletion(
      Bucket bucket, boolean delete, long dateMillis) {
    return executeCommand(
        new Command.FinishDeletion(
            bucket.name(), bucket.id(), bucket.deletionAttempt(), delete, dateMillis));
  }

  @Override
  public List<FormerBucketId> getFormerIds(String name) {
    return client.getState().formerBucketIds().getOrDefault(name, List.of());
  }

  @Override
  public CompletableFuture<Optional<Bucket>> recordMissingBucket(String name) {
    return executeCommand(new Command.RecordMissingBucket(name));
  }

  private CompletableFuture<Optional<Bucket>> executeCommand(Command command) {
    return client
        .executeCommand(loop, command, actor)
        .thenApply(result -> Optional.ofNullable(result.bucket()));
  }
}
