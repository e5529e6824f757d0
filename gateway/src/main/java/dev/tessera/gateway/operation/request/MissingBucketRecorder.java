package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.rpc.WireVersions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the coordinators that retries are recorded under {@link FormerBucketId#MISSING_BUCKET_ID}.
 * Any access key can cause that, so an event loop has at most one such command in flight.
 */
public final class MissingBucketRecorder {
  private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final BucketRegistry registry;
  private final MetadataClient metadata;
  private CompletableFuture<?> lastCommand = completedFuture(true);
  private CompletableFuture<Optional<Bucket>> lastNamedCommand = completedFuture(Optional.empty());
  private long renewalNanos = System.nanoTime();

  public MissingBucketRecorder(BucketRegistry registry, MetadataClient metadata) {
    this.registry = registry;
    this.metadata = metadata;
  }

  /** Returns the bucket {@code name}, or else ensures that its next one checks those records. */
  CompletableFuture<Optional<Bucket>> recordMissingBucket(String name) {
    if (!metadata.allowsWireVersion(WireVersions.VERSION_3)) {
      if (!lastNamedCommand.isDone()) {
        return failedFuture(Failures.createUnavailable("Another retry is being recorded."));
      }
      lastNamedCommand = registry.recordMissingBucket(name);
      return lastNamedCommand;
    }
    long nowNanos = System.nanoTime();
    if (lastCommand.isDone()
        && (nowNanos - renewalNanos >= 0
            || lastCommand.isCompletedExceptionally()
            || registry.getFormerIds(FormerBucketId.ANY_NAME).isEmpty())) {
      renewalNanos = nowNanos + RENEWAL_NANOS;
      lastCommand = registry.recordMissingBucket(FormerBucketId.ANY_NAME);
    }
    return lastCommand.thenCompose(_ -> registry.fetchBucket(name));
  }
}
