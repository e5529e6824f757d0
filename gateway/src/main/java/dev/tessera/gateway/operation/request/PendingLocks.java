package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the object lock of a new bucket in its groups before any request uses the bucket. Every
 * gateway does so while the registry has {@link Bucket#lockPending}, so the one that registered the
 * bucket may die. Confined to an event loop.
 */
final class PendingLocks {
  private final BucketRegistry registry;
  private final MetadataClient metadata;

  /** The buckets whose lock is stored, while the registry is being told so. */
  private final Set<Long> finishingIds = new HashSet<>();

  PendingLocks(BucketRegistry registry, MetadataClient metadata) {
    this.registry = registry;
    this.metadata = metadata;
  }

  /** Completes once every range of {@code bucket} enforces the lock. It needs no coordinator. */
  CompletableFuture<?> storeLock(Bucket bucket) {
    if (finishingIds.contains(bucket.id())) {
      return completedFuture(true);
    }
    return new BucketSettingsClient(metadata)
        .initializeWithLock(bucket.id())
        .thenRun(() -> {
          if (finishingIds.add(bucket.id())) {
            // After a failure, the next request repeats this.
            registry
                .finishCreation(bucket)
                .whenComplete((_, _) -> finishingIds.remove(bucket.id()));
          }
        });
  }
}
