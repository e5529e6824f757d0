package dev.tessera.gateway.operation.tenant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.s3.LruMap;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.util.concurrent.CompletableFuture;

/** One event loop's cache of each bucket's {@link TenantSettings#depth}, which never changes. */
public final class TenantDepths {
  /** The depth of a bucket without tenants. */
  static final int NONE = 0;

  private static final int MAX_BUCKET_COUNT = 4_096;
  private static final long NONE_LIFETIME_NANOS = 5_000_000_000L;

  private record Entry(int depth, long readNanos) {}

  private final MetadataClient metadata;
  private final LruMap<Long, Entry> entries = new LruMap<>(MAX_BUCKET_COUNT);

  public TenantDepths(MetadataClient metadata) {
    this.metadata = metadata;
  }

  /** Returns {@link #NONE} also if the depth is unknown. */
  int getCachedDepth(long bucketId) {
    Entry entry = entries.get(bucketId);
    return entry == null ? NONE : entry.depth;
  }

  /** Returns whether the bucket had no tenants a moment ago. */
  boolean isRecentlyDisabled(long bucketId) {
    Entry entry = entries.get(bucketId);
    return entry != null
        && entry.depth == NONE
        && System.nanoTime() - entry.readNanos < NONE_LIFETIME_NANOS;
  }

  /** Returns the depth in the bucket of {@code position}. {@link #NONE} is never a cached one. */
  CompletableFuture<Integer> getDepth(ObjectKey position, Requester requester) {
    int depth = getCachedDepth(position.getBucketId());
    return depth == NONE ? readDepth(position, requester) : completedFuture(depth);
  }

  /** Reads the depth again, because a forced recovery may have undone the settings. */
  CompletableFuture<Integer> readDepth(ObjectKey position, Requester requester) {
    return metadata
        .readQuery(new Query.GetSettings(KeyRange.ofKey(position)), requester)
        .thenApply(result -> {
          TenantSettings settings = ((QueryResult.SettingsSegment) result).settings().tenants();
          int depth = settings == null ? NONE : settings.depth();
          entries.put(position.getBucketId(), new Entry(depth, System.nanoTime()));
          return depth;
        });
  }

  /** Fails with the error for a {@link QueryResult.Uncounted} at {@code position}. */
  <T> CompletableFuture<T> rejectUncounted(ObjectKey position, Requester requester) {
    return readDepth(position, requester)
        .thenApply(depth -> {
          throw depth == NONE
              ? createNotConfigured()
              : Failures.createUnavailable("The existing objects are still being counted.");
        });
  }

  /** Returns the tenant of {@code prefix}, or throws the error for a request that needs one. */
  static ObjectKey requireTenant(ObjectKey prefix, int depth) {
    if (depth == NONE) {
      throw createNotConfigured();
    }
    ObjectKey tenant = TenantSettings.findTenant(prefix, depth);
    if (tenant == null) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The prefix must start with a tenant, which has depth=" + depth + " slashes.");
    }
    return tenant;
  }

  static S3Exception createNotConfigured() {
    return S3Error.NO_SUCH_TENANT_CONFIGURATION.withMessage(
        "The bucket has no tenant configuration.");
  }
}
