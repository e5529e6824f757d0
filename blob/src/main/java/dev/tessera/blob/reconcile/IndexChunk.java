package dev.tessera.blob.reconcile;

import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of this node's index.
 *
 * @param spans the blobs that it covers
 * @param storedBlobs those of them that have an entry, by name
 * @param next the first requested blob that it does not cover, or null if it covers all
 */
record IndexChunk(List<BlobSpan> spans, Set<BlobRef> storedBlobs, @Nullable BlobRef next) {
  private static final int BATCHES_PER_PAGE = 256;

  /** Reads about {@code maxBlobCount} blobs from the start of {@code spans}, each of one volume. */
  static IndexChunk read(BlobIndex index, List<BlobSpan> spans, int maxBlobCount) {
    List<BlobSpan> coveredSpans = new ArrayList<>();
    Set<BlobRef> storedBlobs = new TreeSet<>(BlobRef.NAME_ORDER);
    int blobCount = 0;
    for (BlobSpan span : spans) {
      BatchKey start = BatchKey.of(span.start());
      List<BatchSummary> batches;
      do {
        batches = new ArrayList<>(index.listBatches(start, BATCHES_PER_PAGE));
        batches.removeIf(batch -> !span.contains(batch.key().getBlob(0, 0)));
        for (BatchSummary batch : batches) {
          if (blobCount >= maxBlobCount) {
            BlobRef next = batch.key().getBlob(0, 0);
            coveredSpans.add(new BlobSpan(span.start(), next));
            return new IndexChunk(coveredSpans, storedBlobs, next);
          }
          List<BlobRef> blobs = batch.listLiveBlobs();
          storedBlobs.addAll(blobs);
          blobCount += Math.max(1, blobs.size());
          start = batch.key().getSuccessor();
        }
      } while (batches.size() == BATCHES_PER_PAGE);
      coveredSpans.add(span);
    }
    return new IndexChunk(coveredSpans, storedBlobs, null);
  }
}
