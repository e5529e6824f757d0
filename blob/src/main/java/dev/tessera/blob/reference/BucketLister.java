package dev.tessera.blob.reference;

import dev.tessera.protocol.cluster.Bucket;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A linearizable read of the coordinators' buckets. */
@FunctionalInterface
public interface BucketLister {
  /** Includes every bucket that exists throughout the call, or fails. Callable from any thread. */
  CompletableFuture<List<Bucket>> listBuckets();
}
