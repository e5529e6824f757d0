package dev.tessera.gateway.metadata.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * The write path of one event loop. A write goes to the owner of its key. It goes to another group
 * only after the first has committed that it no longer owns the key, and a result for each request
 * with that write.
 */
public final class RoutedWrites {
  private static final int MAX_PENDING_WRITE_COUNT = 32_768;

  private final GroupCalls calls;
  private final RandomGenerator random;
  private final GroupWriter.CommitListener listener;
  private final Map<Integer, GroupWriter> writers = new HashMap<>();
  private final Counter probedWrites;
  private int pendingCount;

  public RoutedWrites(
      GroupCalls calls,
      RandomGenerator random,
      GroupWriter.CommitListener listener,
      MeterRegistry metrics) {
    this.probedWrites = metrics.counter("tessera.probed.writes");
    this.calls = calls;
    this.random = random;
    this.listener = listener;
  }

  public CompletableFuture<MutationResult> writeMutation(Mutation mutation, WriteSource source) {
    if (pendingCount == MAX_PENDING_WRITE_COUNT) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "pendingCount=" + pendingCount + " writes are waiting"));
    }
    pendingCount++;
    CompletableFuture<MutationResult> result = new CompletableFuture<>();
    routeWrite(
        mutation.key(),
        _ -> mutation,
        source,
        new GroupWriter.ProbeState(),
        (_, committed) -> {
          pendingCount--;
          if (committed.status() == MutationStatus.BUCKET_CLOSED) {
            result.completeExceptionally(new BucketClosedException(mutation.key().getBucketId()));
          } else {
            result.complete(committed);
          }
        },
        failure -> {
          pendingCount--;
          result.completeExceptionally(failure);
        });
    return result;
  }

  /**
   * Writes one mutation to each owned part of {@code range}, in order, until one is not {@code OK}.
   */
  public CompletableFuture<MutationStatus> writeToEachPart(
      KeyRange range, Function<KeyRange, Mutation> createMutation) {
    if (range.isEmpty()) {
      return completedFuture(MutationStatus.OK);
    }
    CompletableFuture<CompletableFuture<MutationStatus>> rest = new CompletableFuture<>();
    routeWrite(
        range.start(),
        route -> createMutation.apply(range.intersect(route.owned().range())),
        WriteSource.withoutClient(calls.getDirectory().getClocks()),
        new GroupWriter.ProbeState(),
        (route, result) ->
            rest.complete(
                result.status() == MutationStatus.OK
                    ? writeToEachPart(new KeyRange(route.getEnd(), range.end()), createMutation)
                    : completedFuture(result.status())),
        rest::completeExceptionally);
    return rest.thenCompose(status -> status);
  }

  private void routeWrite(
      ObjectKey key,
      Function<Route, Mutation> createMutation,
      WriteSource source,
      GroupWriter.ProbeState probes,
      BiConsumer<Route, MutationResult> onResult,
      Consumer<Throwable> onFailure) {
    IntConsumer retry =
        groupId -> {
          if (calls.getScheduler().getMillis() < source.deadline().getLocalDeadlineMillis()) {
            calls.retryLater(
                groupId,
                () -> routeWrite(key, createMutation, source, probes, onResult, onFailure));
          } else {
            onFailure.accept(GroupCalls.createTimeoutException(key));
          }
        };
    Route route = calls.getDirectory().getTable().findRoute(key);
    if (route == null) {
      retry.accept(GroupDirectory.ALL_GROUPS);
      return;
    }
    GroupWriter writer =
        writers.computeIfAbsent(
            route.groupId(),
            groupId -> new GroupWriter(groupId, calls, random.nextLong(), listener, probedWrites));
    Futures.onComplete(
        writer.writeMutation(createMutation.apply(route), source, probes),
        result -> {
          if (result.status() == MutationStatus.WRONG_RANGE) {
            retry.accept(route.groupId());
          } else {
            onResult.accept(route, result);
          }
        },
        onFailure);
  }
}
