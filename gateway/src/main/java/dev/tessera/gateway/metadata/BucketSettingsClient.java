package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Reads and changes {@link BucketSettings}. Settings are returned only once every range of the
 * bucket enforces them, so a reader completes the change of a gateway that has died.
 */
public record BucketSettingsClient(MetadataClient metadata) {
  private static final int MAX_CHANGE_ATTEMPT_COUNT = 10;

  public CompletableFuture<BucketSettings> getSettings(long bucketId) {
    KeyRange bucket = KeyRange.ofBucket(bucketId);
    return readNewest(bucket, BucketSettings.INITIAL)
        .thenCompose(newest ->
            newest.revision() == 0 ? completedFuture(newest) : repairFrom(bucket, newest));
  }

  /**
   * Applies {@code change} to the current settings, atomically.
   *
   * @param change returns the next revision, or throws to reject the change
   * @param commit writes a mutation on behalf of the client's request
   */
  public CompletableFuture<BucketSettings> changeSettings(
      long bucketId,
      UnaryOperator<BucketSettings> change,
      Function<Mutation, CompletableFuture<MutationResult>> commit) {
    return attemptChange(KeyRange.ofBucket(bucketId), change, commit, 1);
  }

  private CompletableFuture<BucketSettings> attemptChange(
      KeyRange bucket,
      UnaryOperator<BucketSettings> change,
      Function<Mutation, CompletableFuture<MutationResult>> commit,
      int attemptNumber) {
    return getSettings(bucket.start().getBucketId())
        .thenCompose(current -> {
          BucketSettings next = change.apply(current);
          return commit
              .apply(new Mutation.ChangeSettings(bucket.start(), next))
              .thenCompose(result -> {
                if (result.status() == MutationStatus.OK) {
                  return repairFrom(bucket, next);
                } else if (attemptNumber == MAX_CHANGE_ATTEMPT_COUNT) {
                  throw new RpcException(
                      RpcException.Code.OVERLOADED,
                      "revision=" + next.revision() + " lost against concurrent changes");
                }
                return attemptChange(bucket, change, commit, attemptNumber + 1);
              });
        });
  }

  /** The first range has the highest revision, unless a group restart has set that range back. */
  private CompletableFuture<BucketSettings> readNewest(KeyRange range, BucketSettings newest) {
    return range.isEmpty()
        ? completedFuture(newest)
        : readSegment(range)
            .thenCompose(segment ->
                readNewest(
                    new KeyRange(segment.end(), range.end()),
                    segment.settings().revision() > newest.revision()
                        ? segment.settings()
                        : newest));
  }

  /** Finds the first part of {@code range} with older settings, and writes to all from there. */
  private CompletableFuture<BucketSettings> repairFrom(KeyRange range, BucketSettings settings) {
    if (range.isEmpty()) {
      return completedFuture(settings);
    }
    return readSegment(range)
        .thenCompose(segment ->
            segment.settings().revision() >= settings.revision()
                ? repairFrom(new KeyRange(segment.end(), range.end()), settings)
                : metadata
                    .writeToEachPart(
                        range,
                        part -> new Mutation.CopySettings(part.start(), part.end(), settings))
                    .thenApply(status -> {
                      if (status != MutationStatus.OK) {
                        throw new BucketClosedException(range.start().getBucketId());
                      }
                      return settings;
                    }));
  }

  private CompletableFuture<QueryResult.SettingsSegment> readSegment(KeyRange range) {
    return metadata
        .readQuery(new Query.GetSettings(range), Requester.ALWAYS_WAITING)
        .thenApply(QueryResult.SettingsSegment.class::cast);
  }
}
