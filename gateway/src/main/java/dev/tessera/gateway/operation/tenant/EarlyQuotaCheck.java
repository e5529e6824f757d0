package dev.tessera.gateway.operation.tenant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.tenant.UsageReader;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.TenantUsage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spares a client the upload of a large body that its tenant's quota has no room for. The commit
 * decides all other cases, so this check passes whenever it is in doubt, fails or is slow.
 */
public record EarlyQuotaCheck(Store store, TenantDepths depths) {
  /** A shorter body costs less than the reads of the check. */
  private static final long MIN_BODY_BYTES = 256 << 10;

  private static final long TIMEOUT_MILLIS = 500;

  /**
   * Checks a PutObject or UploadPart. The result fails with {@code QuotaExceeded} or succeeds, and
   * is null if there is nothing to check.
   */
  public @Nullable CompletableFuture<?> checkUpload(Request request) {
    long byteCount = request.exchange.getBody().getLength();
    // An earlier attempt of a retry may have used up the quota, and then has the result.
    if (byteCount < MIN_BODY_BYTES
        || request.getAttemptNumber() > 1
        || (request.getClient().hasId() && request.getClient().ignoresAttemptNumbers())
        || !store.metadata().allowsWireVersion(TenantSettings.WIRE_VERSION)) {
      return null;
    }
    Bucket bucket = store.buckets().findUsableBucket(request.head.bucket());
    if (bucket == null || depths.isRecentlyDisabled(bucket.id())) {
      return null;
    }
    ObjectKey key = ObjectKey.of(bucket.id(), request.head.key());
    CompletableFuture<Boolean> exceeds = new CompletableFuture<>();
    ScheduledFuture<?> timer =
        store
            .transfers()
            .loop()
            .schedule(() -> exceeds.complete(false), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    depths
        .getDepth(key, request)
        .thenCompose(depth -> exceedsQuota(request, key, depth, byteCount))
        .whenComplete((result, _) -> {
          timer.cancel(false);
          exceeds.complete(result != null && result);
        });
    return exceeds.thenAccept(isExceeded ->
        Failures.checkStatus(isExceeded ? MutationStatus.QUOTA_EXCEEDED : MutationStatus.OK));
  }

  private CompletableFuture<Boolean> exceedsQuota(
      Request request, ObjectKey key, int depth, long byteCount) {
    ObjectKey tenant = TenantSettings.findTenant(key, depth);
    if (tenant == null) {
      return completedFuture(false);
    }
    return new UsageReader(store.metadata(), request)
        .readUsage(tenant)
        .thenCompose(found -> {
          Quota quota = found.map(TenantUsage::quota).orElse(null);
          long freeBytes =
              quota == null
                  ? Long.MAX_VALUE
                  : Math.max(0, quota.bytes() - found.orElseThrow().usage().getTotalBytes());
          return byteCount <= freeBytes
              ? completedFuture(false)
              : readReplacedBytes(request, key, byteCount)
                  .thenApply(replacedBytes -> byteCount - replacedBytes > freeBytes);
        });
  }

  /** Returns at least the size of what the upload would replace. */
  private CompletableFuture<Long> readReplacedBytes(
      Request request, ObjectKey key, long byteCount) {
    String uploadId = request.head.getParameter("uploadId");
    if (uploadId != null) {
      int number = request.head.getIntParameter("partNumber", 1);
      return store
          .metadata()
          .getUpload(
              key,
              uploadId,
              /* includeParts= */ true,
              parts -> parts.stream().filter(part -> part.number() == number).toList())
          .thenApply(upload ->
              upload
                  .map(found ->
                      found.parts().stream().mapToLong(part -> part.summary().size()).sum())
                  .orElse(byteCount));
    }
    // A current object of this size may come from a repetition of this request.
    return readSize(request, new Query.GetObject(key))
        .thenCombine(
            readSize(request, new Query.GetVersion(key, VersionId.NULL)),
            (currentBytes, nullVersionBytes) ->
                currentBytes == byteCount ? byteCount : nullVersionBytes);
  }

  private CompletableFuture<Long> readSize(Request request, Query query) {
    return store
        .metadata()
        .readQuery(query, request)
        .thenApply(result -> result.findObject().map(object -> object.summary().size()).orElse(0L));
  }
}
