package dev.tessera.blob.reference;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Reads references by a scan of all objects, while some group has no complete back references: from
 * the start of an upgrade from release 0.2.0 until shortly after its finalization.
 */
final class ReferenceScanner extends ReferenceSource {
  /** Each call costs a scan, so it takes as many blobs as a tenth of the heap holds. */
  private static final int MAX_BLOB_COUNT = (int) (Runtime.getRuntime().maxMemory() / 1024);

  ReferenceScanner(GroupReplicas groups) {
    super(groups);
  }

  @Override
  public int getMaxBlobCount() {
    return MAX_BLOB_COUNT;
  }

  @Override
  public void visitReferences(List<BlobSpan> spans, Visitor visitor) throws InterruptedException {
    NavigableMap<BlobRef, BlobSpan> spansByStart = new TreeMap<>(BlobRef.NAME_ORDER);
    spans.forEach(span -> spansByStart.put(span.start(), span));
    scanObjects(
        groups.new Selection(),
        blob -> {
          Map.Entry<BlobRef, BlobSpan> entry = spansByStart.floorEntry(blob);
          return entry != null && entry.getValue().contains(blob);
        },
        visitor);
  }

  @Override
  int visitReferenced(
      NavigableSet<BlobRef> blobs, GroupReplicas.Selection selection, Visitor visitor)
      throws InterruptedException {
    return scanObjects(selection, blobs::contains, visitor);
  }

  /** Reads pages that tile the key space, and returns their lowest {@code minGeneration}. */
  private int scanObjects(
      GroupReplicas.Selection selection, Predicate<BlobRef> filter, Visitor visitor)
      throws InterruptedException {
    int fencedGeneration = Integer.MAX_VALUE;
    ScanPage page = new ScanPage(ObjectKey.MIN, 0, 0, 0, List.of(), List.of(), 0);
    while (page.end().isBefore(ObjectKey.MAX)) {
      ScanPage previous = page;
      page = groups.retryCall(attempt -> requestPage(previous, selection, attempt));
      fencedGeneration = Math.min(fencedGeneration, page.minGeneration());
      List<Reference> references = listReferences(page);
      references.removeIf(reference -> !filter.test(reference.blob()));
      visitor.visitPage(references);
    }
    return fencedGeneration;
  }

  private static List<Reference> listReferences(ScanPage page) {
    List<Reference> references = new ArrayList<>();
    Iterator<BlobRef> blobs = page.blobs().iterator();
    for (BlobOwner owner : page.owners()) {
      for (int count = 0; count < owner.blobCount(); count++) {
        references.add(new Reference(blobs.next(), owner.key().getBucketId()));
      }
    }
    blobs.forEachRemaining(blob -> references.add(new Reference(blob, 0)));
    return references;
  }

  private ScanPage requestPage(ScanPage previous, GroupReplicas.Selection selection, int attempt)
      throws InterruptedException {
    ObjectKey position = previous.end();
    for (Map.Entry<Integer, EpochRecord> entry : groups.collectOwners().entrySet()) {
      for (OwnedRange owned : entry.getValue().ranges()) {
        if (owned.range().contains(position)) {
          KeyRange range = new KeyRange(position, owned.range().end());
          return scanGroup(
              selection.selectReplica(entry.getKey(), attempt),
              new ScanRequest(
                  entry.getKey(), range, true, previous.sequenceLimit(), previous.lastPartRow()));
        }
      }
    }
    throw new RpcException(
        RpcException.Code.UNAVAILABLE, "No known group owns position=" + position);
  }

  private ScanPage scanGroup(NodeRef replica, ScanRequest request) throws InterruptedException {
    ScanPage page = groups.getPeers().callNode(replica, MetadataRpc.SCAN_RANGE, request);
    KeyRange range = request.range();
    boolean hasAdvanced =
        range.start().isBefore(page.end())
            || (range.start().equals(page.end())
                && (page.sequenceLimit() != 0 || page.lastPartRow() != null));
    if (!hasAdvanced || range.end().isBefore(page.end())) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "groupId=%d responded to a scan of %s with end=%s"
              .formatted(request.groupId(), range, page.end()));
    }
    return page;
  }
}
