package dev.tessera.gateway.operation;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.WireVersions;

/**
 * Keeps the date of an object in a deleted bucket from validating one in the next bucket of that
 * name. No group can compare the two, because their keys have different bucket IDs.
 */
record RecreationDates(Store store) {
  /** The error up to which a gateway dates a write by its own clock. */
  private static final long CLOCK_TOLERANCE_MILLIS = 500;

  /** The difference between two clocks of a cluster whose status is healthy. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 2_000;

  Mutation markDateConflict(Bucket bucket, Mutation mutation) {
    if (!store.buckets().isRecreated(bucket)
        || !store.metadata().allowsWireVersion(WireVersions.VERSION_3)) {
      return mutation;
    }
    return switch (mutation) {
      case Mutation.PutObject put ->
          new Mutation.PutObject(put.key(), markObject(bucket, put.object()), put.condition());
      case Mutation.CompleteUpload complete ->
          new Mutation.CompleteUpload(
              complete.key(), markObject(bucket, complete.object()), complete.condition());
      default -> mutation;
    };
  }

  private ObjectRecord markObject(Bucket bucket, ObjectRecord object) {
    // A coordinator whose clock is ahead must not give the object a date far in the future. The
    // tolerance applies to this gateway's clock, and to the one that dated the earlier object.
    long replacedMillis =
        Math.min(
                bucket.createdMillis() + MAX_CLOCK_SKEW_MILLIS,
                store.getCurrentMillis() + CLOCK_TOLERANCE_MILLIS)
            + CLOCK_TOLERANCE_MILLIS;
    return replacedMillis / 1_000 >= object.summary().lastModifiedMillis() / 1_000
        ? object.withReplacedMillis(replacedMillis)
        : object;
  }
}
