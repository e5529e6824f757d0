package dev.tessera.gateway.operation.bucket;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.S3Error;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and changes the configuration documents that the coordinators store with a bucket. */
record BucketDocuments(Store store) {
  /** Returns the request's bucket with every change that was acknowledged before the call. */
  CompletableFuture<Bucket> fetchBucket(Request request) {
    return store.buckets().fetchBucket(request.head.bucket());
  }

  /** Sets the document {@code name} of {@code bucket}, or removes it if {@code value} is null. */
  CompletableFuture<Bucket> storeDocument(
      Request request, Bucket bucket, String name, @Nullable String value) {
    return store
        .bucketChanges()
        .commitChange(
            request,
            (registry, deadlineMillis) ->
                registry.configureBucket(bucket, name, value, deadlineMillis))
        .exceptionallyCompose(failure ->
            failedFuture(
                RpcException.hasCode(failure, RpcException.Code.INVALID)
                    ? S3Error.INVALID_REQUEST.withMessage(
                        "The cluster has reached its limit of configuration bytes.")
                    : failure))
        .thenApply(changed -> changed.orElseThrow(Failures::createNoSuchBucket));
  }
}
