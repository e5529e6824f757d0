package dev.tessera.cli.admin;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.UsageRpc;
import dev.tessera.protocol.metadata.UsageRpc.RangeUsage;
import dev.tessera.protocol.metadata.UsageRpc.UsageRequest;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bucket's metadata, page by page. Each key is visited at most once, also while ranges
 * move; the total is not a snapshot if the bucket changes meanwhile.
 */
final class BucketScanner {
  private static final long PAGE_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final int MAX_ATTEMPTS_PER_PAGE = 20;

  record Usage(long objectCount, long objectBytes, Set<Integer> groupIds) {}

  private record GroupResponse<R>(int groupId, KeyRange range, R response) {}

  private final ClusterOptions.Connection connection;
  private List<GroupStatus> groups = List.of();
  private long sequenceLimit;
  private byte @Nullable [] lastPartRow;

  BucketScanner(ClusterOptions.Connection connection) {
    this.connection = connection;
  }

  Usage measureBucket(Bucket bucket) throws InterruptedException {
    return scanBucket(bucket, false, _ -> true);
  }

  /** Passes pages to {@code visitor} until it returns false, and returns their totals. */
  Usage scanBucket(Bucket bucket, boolean includeBlobs, Predicate<ScanPage> visitor)
      throws InterruptedException {
    long objectCount = 0;
    long objectBytes = 0;
    Set<Integer> groupIds = new TreeSet<>();
    KeyRange remaining = KeyRange.ofBucket(bucket.id());
    while (!remaining.isEmpty()) {
      GroupResponse<ScanPage> next =
          callOwnerWithRetries(
              remaining,
              MetadataRpc.SCAN_RANGE,
              (groupId, range) ->
                  new ScanRequest(groupId, range, includeBlobs, sequenceLimit, lastPartRow));
      objectCount += next.response.objectCount();
      objectBytes += next.response.objectBytes();
      groupIds.add(next.groupId);
      sequenceLimit = next.response.sequenceLimit();
      lastPartRow = next.response.lastPartRow();
      remaining = new KeyRange(next.response.end(), remaining.end());
      if (!visitor.test(next.response)) {
        break;
      }
    }
    return new Usage(objectCount, objectBytes, groupIds);
  }

  /** Like {@link #measureBucket}, but estimates large ranges. Needs wire version 4. */
  RangeUsage estimateBucket(Bucket bucket) throws InterruptedException {
    RangeUsage total = RangeUsage.EMPTY;
    KeyRange remaining = KeyRange.ofBucket(bucket.id());
    while (!remaining.isEmpty()) {
      GroupResponse<RangeUsage> next =
          callOwnerWithRetries(remaining, UsageRpc.ESTIMATE_USAGE, UsageRequest::new);
      total = total.add(next.response);
      remaining = new KeyRange(next.range.end(), remaining.end());
    }
    return total;
  }

  /** Calls the leader that owns the start of {@code remaining}, for its part of that range. */
  <Q, R> R callLeader(
      KeyRange remaining, RpcMethod<Q, R> method, BiFunction<Integer, KeyRange, Q> requestFactory)
      throws InterruptedException {
    return callOwnerWithRetries(remaining, method, requestFactory).response;
  }

  private <Q, R> GroupResponse<R> callOwnerWithRetries(
      KeyRange remaining, RpcMethod<Q, R> method, BiFunction<Integer, KeyRange, Q> requestFactory)
      throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      if (groups.isEmpty()) {
        groups = connection.admin().getStatus().join().groups();
      }
      try {
        return callOwner(remaining, method, requestFactory).join();
      } catch (CompletionException failure) {
        if (attempt == MAX_ATTEMPTS_PER_PAGE) {
          throw new CommandException("Cannot scan the objects: " + Failures.describe(failure));
        }
        groups = List.of();
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Asks the leader of the first key of {@code remaining} about its part of that range. */
  private <Q, R> CompletableFuture<GroupResponse<R>> callOwner(
      KeyRange remaining, RpcMethod<Q, R> method, BiFunction<Integer, KeyRange, Q> requestFactory) {
    for (GroupStatus group : groups) {
      for (OwnedRange owned : group.record().ranges()) {
        if (owned.range().contains(remaining.start())) {
          KeyRange range = owned.range().intersect(remaining);
          return connection
              .loop()
              .call(
                  group.record().leader().address(),
                  method,
                  requestFactory.apply(group.groupId(), range),
                  PAGE_TIMEOUT_MILLIS)
              .thenApply(response -> new GroupResponse<>(group.groupId(), range, response));
        }
      }
    }
    return failedFuture(
        new CommandException("No group with a leader owns key=" + remaining.start()));
  }
}
