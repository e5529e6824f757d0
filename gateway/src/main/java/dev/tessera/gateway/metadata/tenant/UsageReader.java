package dev.tessera.gateway.metadata.tenant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.TenantUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the usage of tenants. A result is empty while some of them are not counted. */
public record UsageReader(MetadataClient metadata, Requester requester) {
  public CompletableFuture<Optional<TenantUsage>> readUsage(ObjectKey tenant) {
    return listUsage(KeyRange.ofKey(tenant), 1).thenApply(entries -> entries.map(List::getFirst));
  }

  /** Lists the tenants that start in {@code range}. Fewer than {@code maxEntries} are all. */
  public CompletableFuture<Optional<List<TenantUsage>>> listUsage(KeyRange range, int maxEntries) {
    return appendEntries(range, maxEntries, new ArrayList<>());
  }

  /** Returns whether all tenants of a bucket are counted. */
  public CompletableFuture<Boolean> isCounted(long bucketId) {
    return metadata
        .visitBucket(bucketId, this::isCounted)
        .thenApply(parts -> !parts.contains(false));
  }

  private CompletableFuture<Boolean> isCounted(KeyRange range) {
    return range.isEmpty()
        ? completedFuture(true)
        : metadata
            .readQuery(new Query.ListUsage(range, 0), requester)
            .thenCompose(result ->
                result instanceof QueryResult.UsageSegment segment
                    ? isCounted(new KeyRange(segment.end(), range.end()))
                    : completedFuture(false));
  }

  private CompletableFuture<Optional<List<TenantUsage>>> appendEntries(
      KeyRange range, int maxEntries, List<TenantUsage> entries) {
    if (range.isEmpty() || entries.size() >= maxEntries) {
      return completedFuture(Optional.of(entries));
    }
    return metadata
        .readQuery(new Query.ListUsage(range, maxEntries - entries.size()), requester)
        .thenCompose(result -> {
          if (!(result instanceof QueryResult.UsageSegment segment)) {
            return completedFuture(Optional.empty());
          }
          entries.addAll(segment.entries());
          return appendEntries(new KeyRange(segment.end(), range.end()), maxEntries, entries);
        });
  }
}
