package dev.tessera.gateway.operation.tenant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.metadata.tenant.UsageReader;
import dev.tessera.gateway.operation.bucket.BucketSettingsOperations;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.TenantUsage;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations on a bucket's tenant configuration, and on the quotas and usage of tenants. */
public record TenantOperations(
    Store store, BucketSettingsOperations settings, TenantDepths depths) {
  public CompletableFuture<S3Response> getConfiguration(Request request) {
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket ->
                new BucketSettingsClient(store.metadata())
                    .getSettings(bucket.id())
                    .thenCompose(current -> {
                      TenantSettings tenants = current.tenants();
                      if (tenants == null) {
                        throw TenantDepths.createNotConfigured();
                      }
                      return new UsageReader(store.metadata(), request)
                          .isCounted(bucket.id())
                          .thenApply(isCounted ->
                              S3Response.ofXml(
                                  TenantDocuments.writeConfiguration(tenants, isCounted)));
                    }));
  }

  public CompletableFuture<S3Response> putConfiguration(Request request) {
    if (!store.metadata().allowsWireVersion(TenantSettings.WIRE_VERSION)) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("Tenants need `tessera upgrade finalize`.");
    }
    return store
        .bodies()
        .readXml(request, TenantDocuments.MAX_DOCUMENT_BYTES, TenantDocuments.CONFIGURATION_ROOT)
        .thenApply(TenantDocuments::parseConfiguration)
        .thenCompose(tenants ->
            settings.changeSettings(
                request,
                current -> {
                  TenantSettings previous = current.tenants();
                  if (previous != null && previous.depth() != tenants.depth()) {
                    throw S3Error.INVALID_BUCKET_STATE.withMessage(
                        "The bucket has tenants of depth="
                            + previous.depth()
                            + ", which cannot be changed.");
                  }
                  return current.withTenants(tenants);
                }))
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> putQuota(Request request) {
    return store
        .bodies()
        .readXml(request, TenantDocuments.MAX_DOCUMENT_BYTES, TenantDocuments.QUOTA_ROOT)
        .thenCompose(document -> setQuota(request, TenantDocuments.parseQuota(document)))
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> deleteQuota(Request request) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ -> setQuota(request, null))
        .thenApply(_ -> new S3Response(204));
  }

  /** Returns one tenant's usage, or for a shorter prefix a page of the tenants below it. */
  public CompletableFuture<S3Response> getUsage(Request request) {
    ListingQuery query = TenantDocuments.parseListing(request.head);
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket -> {
              ObjectKey prefix = ObjectKey.of(bucket.id(), query.prefix());
              return store.admitScan(
                  request,
                  () ->
                      depths
                          .getDepth(prefix, request)
                          .thenCompose(depth ->
                              depth != TenantDepths.NONE
                                      && TenantSettings.findTenant(prefix, depth) == null
                                  ? listUsage(request, query, prefix)
                                  : readUsage(request, query, requireExactTenant(prefix, depth))));
            });
  }

  private CompletableFuture<S3Response> readUsage(
      Request request, ListingQuery query, ObjectKey tenant) {
    return new UsageReader(store.metadata(), request)
        .readUsage(tenant)
        .thenCompose(usage ->
            usage.isEmpty()
                ? depths.rejectUncounted(tenant, request)
                : completedFuture(
                    S3Response.ofXml(
                        TenantDocuments.writeUsage(
                            query.writeDelimiterAndEncoding(new XmlWriter("Usage")),
                            query,
                            usage.get()))));
  }

  private CompletableFuture<S3Response> listUsage(
      Request request, ListingQuery query, ObjectKey prefix) {
    KeyRange range =
        KeyRange.ofPrefix(prefix)
            .intersect(new KeyRange(parseUsageToken(request, prefix), ObjectKey.MAX));
    return new UsageReader(store.metadata(), request)
        .listUsage(range, query.maxEntries() + 1)
        .thenCompose(entries ->
            entries.isEmpty()
                ? depths.rejectUncounted(prefix, request)
                : completedFuture(writeUsagePage(request, query, entries.get())));
  }

  private static S3Response writeUsagePage(
      Request request, ListingQuery query, List<TenantUsage> entries) {
    boolean isTruncated = entries.size() > query.maxEntries();
    List<TenantUsage> page = isTruncated ? entries.subList(0, query.maxEntries()) : entries;
    XmlWriter xml =
        query
            .writeDelimiterAndEncoding(new XmlWriter("ListUsageResult"))
            .writeElement("Name", request.head.bucket())
            .writeElement("Prefix", query.encodeName(query.prefix()))
            .writeElement("IsTruncated", isTruncated);
    if (isTruncated) {
      xml.writeElement(
          "NextContinuationToken",
          Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(page.getLast().tenant().getName()));
    }
    page.forEach(entry ->
        TenantDocuments.writeUsage(xml.openElement("Usage"), query, entry).closeElement("Usage"));
    return S3Response.ofXml(xml);
  }

  /** A token is the name of the previous page's last tenant. */
  private static ObjectKey parseUsageToken(Request request, ObjectKey prefix) {
    String token = request.head.getParameter("continuation-token", "");
    try {
      return token.isEmpty()
          ? prefix
          : ObjectKey.of(prefix.getBucketId(), Base64.getUrlDecoder().decode(token)).getSuccessor();
    } catch (IllegalArgumentException _) {
      throw S3Error.INVALID_ARGUMENT.withMessage("The continuation token is invalid.");
    }
  }

  private CompletableFuture<?> setQuota(Request request, @Nullable Quota quota) {
    String name = Names.checkKeyLength(request.head.getParameter("prefix", ""));
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket -> {
              ObjectKey prefix = ObjectKey.of(bucket.id(), name);
              return depths
                  .readDepth(prefix, request)
                  .thenApply(depth -> requireExactTenant(prefix, depth));
            })
        .thenCompose(_ ->
            store.writes().admitAndCommit(request, name, key -> new Mutation.SetQuota(key, quota)));
  }

  private static ObjectKey requireExactTenant(ObjectKey prefix, int depth) {
    if (!TenantDepths.requireTenant(prefix, depth).equals(prefix)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The prefix must end with its tenant, which has depth=" + depth + " slashes.");
    }
    return prefix;
  }
}
