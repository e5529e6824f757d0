package dev.tessera.blob.reconcile;

import dev.tessera.blob.reference.ReferenceSource;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobIndex.Property;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.ReferenceRpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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

  private final BlobIndex index;
  private final ReferenceSource source;
  private final Resolver resolver;
  private long referenceCount;
  private boolean hasUndecidedBlobs;

  OrphanSweep(BlobIndex index, ReferenceSource source, Resolver resolver) {
    this.index = index;
    this.source = source;
    this.resolver = resolver;
  }

  long getReferenceCount() {
    return referenceCount;
  }

  boolean hasUndecidedBlobs() {
    return hasUndecidedBlobs;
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
  void sweepVolumes(List<Integer> volumeIds, int fencedGeneration) throws InterruptedException {
    List<BlobSpan> sweptSpans = new ArrayList<>();
    List<BlobSpan> newSpans = new ArrayList<>();
    for (int volumeId : volumeIds) {
      int sweptGeneration = index.startSweep(volumeId);
      sweptSpans.add(BlobSpan.ofGenerations(volumeId, 0, sweptGeneration));
      newSpans.add(BlobSpan.ofGenerations(volumeId, sweptGeneration, fencedGeneration));
    }
    newSpans.removeIf(BlobSpan::isEmpty);
    for (List<BlobSpan> spans = newSpans; !spans.isEmpty(); ) {
      IndexChunk chunk = compareChunk(spans, /* isAudit= */ false);
      chunk
          .spans()
          .forEach(
              span -> index.raiseSweptGeneration(span.start().volumeId(), span.end().generation()));
      spans = BlobSpan.startAllAt(spans, chunk.next());
    }
    BlobRef auditStart = index.readAuditCursor().getBlob(0, 0);
    BlobRef next =
        compareChunk(BlobSpan.startAllAt(sweptSpans, auditStart), /* isAudit= */ true).next();
    index.setAuditCursor(next == null ? BatchKey.MIN : BatchKey.of(next));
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

  /**
   * Resolves the blobs of the first chunk of {@code spans} that only one side has. An audit also
   * finds the orphans that have a stale back reference.
   */
  private IndexChunk compareChunk(List<BlobSpan> spans, boolean isAudit)
      throws InterruptedException {
    IndexChunk chunk = IndexChunk.read(index, spans, source.getMaxBlobCount());
    List<BlobRef> differingBlobs = new ArrayList<>();
    ReferenceSource.Visitor visitor =
        page -> {
          referenceCount += page.size();
          for (ReferenceRpc.Reference found : page) {
            if (!chunk.storedBlobs().remove(found.blob())) {
              differingBlobs.add(found.blob());
            }
          }
          if (differingBlobs.size() >= source.getMaxBlobCount()) {
            resolveBlobs(differingBlobs, isAudit);
          }
        };
    if (isAudit) {
      source.visitVerifiedReferences(chunk.spans(), visitor);
    } else {
      source.visitReferences(chunk.spans(), visitor);
    }
    differingBlobs.addAll(chunk.storedBlobs());
    resolveBlobs(differingBlobs, isAudit);
    return chunk;
  }

  /** Empties {@code blobs}. The watermark stays below each one that remains undecided. */
  private void resolveBlobs(List<BlobRef> blobs, boolean isAudit) throws InterruptedException {
    List<BlobRef> undecided = resolver.resolveBlobs(source, blobs, isAudit);
    undecided.forEach(blob -> index.lowerSweptGeneration(blob.volumeId(), blob.generation()));
    hasUndecidedBlobs |= !undecided.isEmpty();
    blobs.clear();
  }
}
