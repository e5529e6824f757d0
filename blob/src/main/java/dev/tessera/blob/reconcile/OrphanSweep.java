package dev.tessera.blob.reconcile;

import dev.tessera.blob.reference.BucketLister;
import dev.tessera.blob.reference.BucketLookup;
import dev.tessera.blob.reference.ReferenceSource;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobIndex.Property;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.ReferenceRpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * One round of a node's orphan collection. It compares the index with the back references from each
 * volume's durable watermark up to the groups' fence, and one chunk of the older generations as an
 * audit. So its cost follows the writes since the last round. Blocks.
 */
final class OrphanSweep {
  /** Decides about blobs, and returns those that need another attempt. */
  interface Resolver {
    List<BlobRef> resolveBlobs(ReferenceSource source, Collection<BlobRef> blobs, boolean isAudit)
        throws InterruptedException;
  }

  private enum Comparison {
    NEW_BLOBS,
    /** A copy may be garbage of any age, which has a stale back reference or awaits an abort. */
    COPIED_BLOBS,
    AUDIT
  }

  private final BlobIndex index;
  private final BucketLister bucketLister;
  private final ReferenceSource source;
  private final Resolver resolver;
  private long referenceCount;
  private final Set<Integer> undecidedVolumeIds = new HashSet<>();

  OrphanSweep(
      BlobIndex index, ReferenceSource source, BucketLister bucketLister, Resolver resolver) {
    this.bucketLister = bucketLister;
    this.index = index;
    this.source = source;
    this.resolver = resolver;
  }

  long getReferenceCount() {
    return referenceCount;
  }

  boolean hasUndecidedBlobs(int volumeId) {
    return undecidedVolumeIds.contains(volumeId);
  }

  /** A recovery loses references and queued deletions of any generation. */
  static void resetWatermarksAfterRecovery(BlobIndex index, int recoveryHash) {
    if (index.getProperty(Property.SWEPT_RECOVERY_HASH) != recoveryHash) {
      List.copyOf(index.listVolumes())
          .forEach(volume -> index.lowerSweptGeneration(volume.id(), 0));
      index.setProperty(Property.SWEPT_RECOVERY_HASH, recoveryHash);
    }
  }

  /** Sweeps the sorted {@code volumeIds} up to {@code fencedGeneration}. */
  void sweepVolumes(List<Integer> volumeIds, int fencedGeneration, IntPredicate hasCopies)
      throws InterruptedException {
    List<BlobSpan> sweptSpans = new ArrayList<>();
    List<BlobSpan> newSpans = new ArrayList<>();
    List<BlobSpan> copiedSpans = new ArrayList<>();
    for (int volumeId : volumeIds) {
      int sweptGeneration = index.startSweep(volumeId);
      sweptSpans.add(BlobSpan.ofGenerations(volumeId, 0, sweptGeneration));
      // A copy that starts after this test keeps the watermark from passing its blobs.
      (hasCopies.test(volumeId) ? copiedSpans : newSpans)
          .add(BlobSpan.ofGenerations(volumeId, sweptGeneration, fencedGeneration));
    }
    sweepSpans(newSpans, Comparison.NEW_BLOBS);
    sweepSpans(copiedSpans, Comparison.COPIED_BLOBS);
    BlobRef auditStart = index.readAuditCursor().getBlob(0, 0);
    BlobRef next =
        compareChunk(BlobSpan.startAllAt(sweptSpans, auditStart), Comparison.AUDIT).next();
    index.setAuditCursor(next == null ? BatchKey.MIN : BatchKey.of(next));
  }

  private void sweepSpans(List<BlobSpan> allSpans, Comparison comparison)
      throws InterruptedException {
    List<BlobSpan> spans = allSpans.stream().filter(span -> !span.isEmpty()).toList();
    while (!spans.isEmpty()) {
      IndexChunk chunk = compareChunk(spans, comparison);
      chunk
          .spans()
          .forEach(
              span -> index.raiseSweptGeneration(span.start().volumeId(), span.end().generation()));
      spans = BlobSpan.startAllAt(spans, chunk.next());
    }
  }

  /** Deletes the garbage of the sorted {@code volumeIds}, from which this node has been removed. */
  void deleteGarbage(List<Integer> volumeIds) throws InterruptedException {
    List<BlobSpan> spans = volumeIds.stream().map(BlobSpan::ofVolume).toList();
    while (!spans.isEmpty()) {
      IndexChunk chunk = IndexChunk.read(index, spans, source.getMaxBlobCount());
      source.visitReferences(
          chunk.spans(), page -> page.forEach(found -> chunk.storedBlobs().remove(found.blob())));
      resolver.resolveBlobs(source, chunk.storedBlobs(), /* isAudit= */ true);
      spans = BlobSpan.startAllAt(spans, chunk.next());
    }
  }

  /** Resolves the blobs of the first chunk of {@code spans} that only one side has. */
  private IndexChunk compareChunk(List<BlobSpan> spans, Comparison comparison)
      throws InterruptedException {
    boolean isAudit = comparison == Comparison.AUDIT;
    IndexChunk chunk = IndexChunk.read(index, spans, source.getMaxBlobCount());
    List<BlobRef> differingBlobs = new ArrayList<>();
    ReferenceSource.Visitor visitor =
        page -> {
          referenceCount += page.size();
          if (comparison == Comparison.COPIED_BLOBS) {
            markUndecided(BucketLookup.findUnabortedParts(bucketLister, page));
          }
          for (ReferenceRpc.Reference found : page) {
            if (!chunk.storedBlobs().remove(found.blob())) {
              differingBlobs.add(found.blob());
            }
          }
          if (differingBlobs.size() >= source.getMaxBlobCount()) {
            resolveBlobs(differingBlobs, isAudit);
          }
        };
    if (comparison != Comparison.NEW_BLOBS) {
      source.visitVerifiedReferences(chunk.spans(), visitor);
    } else {
      source.visitReferences(chunk.spans(), visitor);
    }
    differingBlobs.addAll(chunk.storedBlobs());
    resolveBlobs(differingBlobs, isAudit);
    return chunk;
  }

  /** The watermark stays below each of {@code blobs}. */
  private void markUndecided(List<BlobRef> blobs) {
    for (BlobRef blob : blobs) {
      index.lowerSweptGeneration(blob.volumeId(), blob.generation());
      undecidedVolumeIds.add(blob.volumeId());
    }
  }

  /** Empties {@code blobs}. */
  private void resolveBlobs(List<BlobRef> blobs, boolean isAudit) throws InterruptedException {
    markUndecided(resolver.resolveBlobs(source, blobs, isAudit));
    blobs.clear();
  }
}
