package dev.tessera.gateway.operation.tenant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spares a client the upload of a large body that its tenant's quota has no room for. The commit
 * decides all other cases, so this check passes whenever it is in doubt, fails or is slow.
 */
public record EarlyQuotaCheck(Store store, TenantDepths depths) {
  /** A shorter body costs less than the read of the check. */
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
    if (TenantSettings.findTenant(key, depth) == null) {
      return completedFuture(false);
    }
    Query query =
        new Query.CheckQuota(
            key,
            request.head.getParameter("uploadId"),
            request.head.getIntParameter("partNumber", 1),
            byteCount);
    return store
        .metadata()
        .readQuery(query, request)
        .thenApply(result -> result instanceof QueryResult.QuotaCheck check && check.isExceeded());
  }
}
