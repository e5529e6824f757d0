package dev.tessera.blob.reference;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the bucket IDs that the coordinators lack. A recovery can leave rows with such an ID, which
 * no request can read or delete, so their blobs do not count as lost. They must still keep their
 * blobs from deletion, because a restored state can have the bucket.
 *
 * @param hasFailed whether all IDs count as registered because the coordinators did not respond
 */
public record BucketLookup(Set<Long> unregisteredIds, boolean hasFailed) {
  private static final long LOOKUP_TIMEOUT_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(BucketLookup.class);

  /**
   * Returns the blobs of {@code references} that may be parts in a deleted bucket, whose group has
   * yet to abort their uploads. Blocks.
   */
  public static List<BlobRef> findUnabortedParts(BucketLister lister, List<Reference> references)
      throws InterruptedException {
    List<Reference> closed = references.stream().filter(Reference::isInClosedUpload).toList();
    BucketLookup lookup = lookUpBuckets(lister, closed.stream().map(Reference::bucketId).toList());
    return closed.stream()
        .filter(found -> lookup.hasFailed || lookup.unregisteredIds.contains(found.bucketId()))
        .map(Reference::blob)
        .toList();
  }

  /** Call it after reading the rows, because an earlier list can lack a new bucket. Blocks. */
  public static BucketLookup lookUpBuckets(BucketLister lister, Collection<Long> bucketIds)
      throws InterruptedException {
    Set<Long> ids = new HashSet<>(bucketIds);
    ids.remove(0L);
    try {
      if (!ids.isEmpty()) {
        lister
            .listBuckets()
            .get(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .forEach(bucket -> ids.remove(bucket.id()));
      }
      return new BucketLookup(ids, false);
    } catch (ExecutionException | TimeoutException failure) {
      LOG.debug("Cannot look up bucketIds={}: {}", ids, failure.toString());
      return new BucketLookup(Set.of(), true);
    }
  }
}
