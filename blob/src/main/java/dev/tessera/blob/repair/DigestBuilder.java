package dev.tessera.blob.repair;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.IndexDigests;
import java.time.Duration;

/**
 * Builds the digests that an index lacks, and then audits them one page at a time. The audit also
 * finds damaged blocks of the index, which comparisons do not read.
 */
final class DigestBuilder implements BackgroundScheduler.Task {
  static final long PAUSE_MILLIS = 1_000;

  /** Bounds how long a page holds the index's lock, to a few milliseconds. */
  private static final int ROWS_PER_PAGE = 2048;

  private final BlobIndex index;
  private final IndexDigests digests;
  private BatchKey auditPosition = BatchKey.MIN;

  DigestBuilder(BlobIndex index) {
    this.index = index;
    digests = index.getDigests();
  }

  /** Thread-safe. */
  long countUnbuiltVolumes() {
    int volumeId = digests.getCoveredEnd().volumeId();
    return index.listVolumes().stream().filter(volume -> volume.id() >= volumeId).count();
  }

  @Override
  public void runStep() throws InterruptedException {
    while (digests.getCoveredEnd().isBefore(BatchKey.MAX)) {
      long startNanos = System.nanoTime();
      digests.rebuildBuckets(digests.getCoveredEnd(), ROWS_PER_PAGE);
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
    }
    BatchKey next = digests.rebuildBuckets(auditPosition, ROWS_PER_PAGE);
    auditPosition = next.equals(BatchKey.MAX) ? BatchKey.MIN : next;
  }
}
