package dev.tessera.gateway.operation.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.PartialChanges;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.BucketResolver;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.session.Session;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operations on buckets themselves. */
public record BucketOperations(
    Store store, BucketSettingsOperations settings, BucketRegistry registry, String region) {
  private static final int MAX_CONFIGURATION_BYTES = 16 << 10;
  private static final int MAX_LISTED_BUCKETS = 10_000;

  /** The region for which S3 reports no location. */
  private static final String DEFAULT_REGION = "us-east-1";

  /** Lists the buckets on which the access key has a grant. */
  public CompletableFuture<S3Response> listBuckets(Request request) {
    S3Request head = request.head;
    String prefix = head.getParameter("prefix", "");
    String token = head.getParameter("continuation-token", "");
    int maxBuckets = head.getIntParameter("max-buckets", Integer.MAX_VALUE);
    if (head.getParameter("max-buckets") != null
        && (maxBuckets < 1 || maxBuckets > MAX_LISTED_BUCKETS)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "max-buckets must be from 1 to " + MAX_LISTED_BUCKETS + ".");
    }
    boolean inRegion = head.getParameter("bucket-region", region).equals(region);
    return registry
        .listBuckets()
        .thenApply(all -> {
          List<Bucket> buckets =
              all.stream()
                  .filter(bucket ->
                      inRegion
                          && bucket.name().startsWith(prefix)
                          && bucket.name().compareTo(token) > 0)
                  .filter(bucket -> Authorizer.hasAnyGrant(request, bucket.name()))
                  .toList();
          XmlWriter xml =
              new XmlWriter("ListAllMyBucketsResult")
                  .openElement("Owner")
                  .writeMarkup(ListingQuery.OWNER_DETAILS)
                  .closeElement("Owner")
                  .openElement("Buckets");
          for (Bucket bucket : buckets.subList(0, Math.min(maxBuckets, buckets.size()))) {
            xml.openElement("Bucket")
                .writeElement("Name", bucket.name())
                .writeTimestamp("CreationDate", bucket.createdMillis())
                .writeElement("BucketRegion", region)
                .closeElement("Bucket");
          }
          return S3Response.ofXml(
              xml.closeElement("Buckets")
                  .writeElement(
                      "ContinuationToken",
                      buckets.size() > maxBuckets ? buckets.get(maxBuckets - 1).name() : null)
                  .writeElement("Prefix", head.getParameter("prefix")));
        });
  }

  public CompletableFuture<S3Response> createBucket(Request request) {
    String name = request.head.bucket();
    boolean enablesLock = LockDocuments.parseFlag(request.head, LockDocuments.LOCK_ENABLED);

    return store
        .bodies()
        .readBody(request, MAX_CONFIGURATION_BYTES, Function.identity())
        .thenAccept(this::checkConfiguration)
        .thenCompose(_ -> registerBucket(request, enablesLock))
        .thenCompose(created ->
            created.isPresent()
                ? completedFuture(created)
                : store
                    .buckets()
                    .existsAfterDeletion(name)
                    .thenCompose(exists ->
                        exists ? completedFuture(created) : registerBucket(request, enablesLock)))
        .exceptionallyCompose(failure ->
            failedFuture(
                RpcException.hasCode(failure, RpcException.Code.INVALID)
                    ? S3Error.TOO_MANY_BUCKETS.withMessage(
                        "The cluster has reached its bucket limit.")
                    : failure))
        .thenCompose(created -> {
          // In its default region, Amazon S3 lets an owner create a bucket again.
          if (created.isEmpty() && !region.equals(DEFAULT_REGION)) {
            throw createExistenceError(name);
          }
          if (!enablesLock) {
            return completedFuture(true);
          }
          return created.isPresent() ? finishCreation(request) : requireLock(request);
        })
        .thenApply(_ -> new S3Response(200).setHeader(HttpHeaderNames.LOCATION, "/" + name));
  }

  /** Returns whether the request's credentials may use the bucket, but may not create it. */
  public static boolean canOnlyUseBucket(Request request) {
    String name = request.head.bucket();
    Session session = request.session;
    return Authorizer.hasAnyGrant(request, name)
        && (session == null
            || session.policy().namesAnyKey(Action.PUT_OBJECT, name)
            || session.policy().allowsAction(Action.LIST_BUCKET, name, ""))
        && !Authorizer.isAllowed(request, Action.CREATE_BUCKET, name, "");
  }

  /** Clients such as rclone create the bucket before an upload, and continue only if it exists. */
  public CompletableFuture<S3Response> rejectCreation(Request request) {
    String name = request.head.bucket();
    return requireBucket(request)
        .handle((_, failure) -> {
          if (failure == null) {
            throw createExistenceError(name);
          }
          throw Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
              ? Authorizer.createDenial(request, Action.CREATE_BUCKET, name)
              : Failures.toS3Exception(failure, request.exchange.getRequestId());
        });
  }

  private static S3Exception createExistenceError(String name) {
    return S3Error.BUCKET_ALREADY_OWNED_BY_YOU.withMessage("bucket=" + name + " already exists.");
  }

  public CompletableFuture<S3Response> headBucket(Request request) {
    return requireBucket(request)
        .thenApply(_ -> new S3Response(200).setHeader("x-amz-bucket-region", region));
  }

  public CompletableFuture<S3Response> getLocation(Request request) {
    return requireBucket(request)
        .thenApply(_ ->
            S3Response.ofXml(
                new XmlWriter("LocationConstraint")
                    .writeText((region.equals(DEFAULT_REGION) ? "" : region).getBytes(UTF_8))));
  }

  /** Lists one key first, so that an attempt on a bucket in use closes nothing. */
  public CompletableFuture<S3Response> deleteBucket(Request request) {
    BucketResolver buckets = store.buckets();
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ ->
            buckets.withBucket(
                request.head.bucket(),
                bucket ->
                    buckets
                        .hasNoVersions(bucket)
                        .thenCompose(empty -> {
                          Failures.checkStatus(
                              empty ? MutationStatus.OK : MutationStatus.BUCKET_NOT_EMPTY);
                          return PartialChanges.mapOverload(
                                  store.bucketChanges().deleteBucket(request, bucket))
                              .thenApply(_ -> new S3Response(204));
                        })))
        .exceptionallyCompose(failure ->
            Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
                    || Failures.hasError(failure, S3Error.BUCKET_NOT_EMPTY)
                ? store
                    .bucketChanges()
                    .hasEarlierDeletion(request)
                    .thenCompose(isDeleted ->
                        isDeleted ? completedFuture(new S3Response(204)) : failedFuture(failure))
                : failedFuture(failure));
  }

  /** A registered bucket has its lock, which any later request stores if this one cannot. */
  private CompletableFuture<Boolean> finishCreation(Request request) {
    return requireBucket(request).handle((_, _) -> true);
  }

  /** A repeated creation changes nothing, because a lock can never be removed. */
  private CompletableFuture<Boolean> requireLock(Request request) {
    return settings
        .getSettings(request)
        .thenApply(current -> {
          if (!current.lockEnabled()) {
            throw S3Error.BUCKET_ALREADY_OWNED_BY_YOU.withMessage(
                "bucket=" + request.head.bucket() + " already exists without object lock.");
          }
          return true;
        });
  }

  private CompletableFuture<Optional<Bucket>> registerBucket(Request request, boolean enablesLock) {
    return store
        .bucketChanges()
        .commitChange(
            request,
            (registry, deadlineMillis) ->
                registry.createBucket(request.head.bucket(), enablesLock, deadlineMillis));
  }

  /** Proves that the bucket exists, without a coordinator if it is cached. */
  CompletableFuture<?> requireBucket(Request request) {
    return store.buckets().withBucket(request.head.bucket(), store.buckets()::checkOpen);
  }

  private void checkConfiguration(byte[] document) {
    if (document.length == 0) {
      return;
    }
    for (XmlElement setting : XmlElement.parse(document, "CreateBucketConfiguration").children()) {
      if (!setting.name().equals("LocationConstraint")) {
        throw S3Error.NOT_IMPLEMENTED.withMessage(
            "The bucket setting " + setting.name() + " is not supported.");
      }
    }
  }
}
