package dev.tessera.blob.orphan;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Separates the references of one scan whose bucket ID the coordinators lack. A recovery can leave
 * such rows, which no request can read or delete, so their blobs do not count as lost. They must
 * still keep their blobs from deletion, because a restored state can have the bucket. Blocks.
 */
final class BucketFilter {
  /**
   * The references of one page.
   *
   * @param registered those of existing buckets, and all whose bucket could not be looked up
   * @param unregistered those whose bucket was absent after their row had been read
   */
  record References(List<BlobRef> registered, List<BlobRef> unregistered) {}

  private static final long LOOKUP_TIMEOUT_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(BucketFilter.class);

  private final BucketLister lister;
  private final Set<Long> registeredIds = new HashSet<>();
  private final Set<Long> unregisteredIds = new HashSet<>();
  private boolean hasFailedLookup;

  BucketFilter(BucketLister lister) {
    this.lister = lister;
  }

  References splitReferences(ScanPage page) throws InterruptedException {
    lookUpBuckets(page.owners());
    References references = new References(new ArrayList<>(), new ArrayList<>());
    int start = 0;
    for (BlobOwner owner : page.owners()) {
      boolean isUnregistered = unregisteredIds.contains(owner.key().getBucketId());
      (isUnregistered ? references.unregistered() : references.registered())
          .addAll(page.blobs().subList(start, start + owner.blobCount()));
      start += owner.blobCount();
    }
    references.registered().addAll(page.blobs().subList(start, page.blobs().size()));
    return references;
  }

  /** Returns whether some references count as registered only because a lookup has failed. */
  boolean hasFailedLookup() {
    return hasFailedLookup;
  }

  /**
   * A list from before the page was read can lack a new bucket, so each new ID needs another one.
   * After a failure, the rest of the scan does not wait for the coordinators.
   */
  private void lookUpBuckets(List<BlobOwner> owners) throws InterruptedException {
    Set<Long> newIds = new HashSet<>();
    owners.forEach(owner -> newIds.add(owner.key().getBucketId()));
    newIds.removeIf(id -> registeredIds.contains(id) || unregisteredIds.contains(id));
    if (newIds.isEmpty() || hasFailedLookup) {
      return;
    }
    try {
      lister
          .listBuckets()
          .get(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .forEach(bucket -> registeredIds.add(bucket.id()));
    } catch (ExecutionException | TimeoutException failure) {
      LOG.debug("Cannot look up bucketIds={}: {}", newIds, failure.toString());
      hasFailedLookup = true;
      return;
    }
    newIds.removeIf(registeredIds::contains);
    unregisteredIds.addAll(newIds);
  }
}
