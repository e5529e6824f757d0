package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.OptionalLong;

/**
 * Keeps the date of an object in a deleted bucket from validating one in the next bucket of that
 * name. No group can compare the two, because their keys have different bucket IDs.
 */
record RecreationDates(BucketRegistry registry, MetadataClient metadata) {
  /** The error up to which a gateway dates a write by its own clock. */
  private static final long CLOCK_TOLERANCE_MILLIS = 500;

  /**
   * Returns the {@link FormerBucketId#dateMillis} of {@code bucket}, which all of its groups have
   * closed, or nothing if no two clocks agree.
   */
  OptionalLong computeLastDateMillis(Bucket bucket) {

    OptionalLong nowMillis = metadata.correctTime(System.currentTimeMillis());
    if (nowMillis.isEmpty()) {
      return nowMillis;
    }
    long limitMillis = metadata.getDateLimits().getMaxLimitMillis(KeyRange.ofBucket(bucket.id()));
    // The tolerance applies to this gateway's clock, and to the one that dated the object.
    long writtenMillis = Math.max(nowMillis.getAsLong(), limitMillis) + 2 * CLOCK_TOLERANCE_MILLIS;
    return OptionalLong.of(Math.max(writtenMillis, getFormerDateMillis(bucket)));
  }

  Mutation markDateConflict(Bucket bucket, Mutation mutation) {
    return switch (mutation) {
      case Mutation.PutObject put when hasConflict(bucket, put.object()) ->
          new Mutation.PutObject(put.key(), markObject(bucket, put.object()), put.condition());
      case Mutation.CompleteUpload complete when hasConflict(bucket, complete.object()) ->
          new Mutation.CompleteUpload(
              complete.key(), markObject(bucket, complete.object()), complete.condition());
      default -> mutation;
    };
  }

  private boolean hasConflict(Bucket bucket, ObjectRecord object) {
    return getFormerDateMillis(bucket) / 1_000 >= object.summary().lastModifiedMillis() / 1_000;
  }

  private ObjectRecord markObject(Bucket bucket, ObjectRecord object) {
    return object.withReplacedMillis(getFormerDateMillis(bucket));
  }

  private long getFormerDateMillis(Bucket bucket) {
    return Math.max(getDateMillis(bucket.name()), getDateMillis(FormerBucketId.EXPIRED_NAME));
  }

  private long getDateMillis(String name) {
    long dateMillis = 0;
    for (FormerBucketId former : registry.getFormerIds(name)) {
      dateMillis = Math.max(dateMillis, former.dateMillis());
    }
    return dateMillis;
  }
}
