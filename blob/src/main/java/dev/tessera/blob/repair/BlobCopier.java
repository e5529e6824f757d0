package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobLocation;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.SegmentLog;
import dev.tessera.blob.store.Throttle;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.NodeRef;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Copies blobs from another replica into this node's store, at a limited rate. Blocks. */
final class BlobCopier {
  private static final int MAX_BLOBS_PER_REQUEST = 512;
  private static final int MAX_BYTES_PER_REQUEST = 2 << 20;

  private final Peers peers;
  private final BlobStore store;
  private final Throttle throttle;
  private final Counter byteCounter;

  BlobCopier(Peers peers, BlobStore store, long bytesPerSecond, MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    throttle = new Throttle(bytesPerSecond);
    byteCounter = metrics.counter("tessera.blob.repaired.bytes");
  }

  long getCopiedBytes() {
    return (long) byteCounter.count();
  }

  /**
   * Returns whether each of {@code blobs} is now durable here or deleted at {@code peer}.
   *
   * @param replacedLocations the location of the corrupt record of each blob that has one
   */
  boolean copyBlobs(NodeRef peer, List<BlobRef> blobs, Map<BlobRef, BlobLocation> replacedLocations)
      throws InterruptedException {
    boolean complete = true;
    int next = 0;
    while (next < blobs.size()) {
      List<BlobRange> ranges = new ArrayList<>();
      int byteCount = 0;
      do {
        byteCount += blobs.get(next).length();
        ranges.add(BlobRange.ofBlob(blobs.get(next++)));
      } while (next < blobs.size()
          && ranges.size() < MAX_BLOBS_PER_REQUEST
          && byteCount + blobs.get(next).length() <= MAX_BYTES_PER_REQUEST);
      if (replacedLocations.isEmpty() && store.getSpace().getFreeBytes() == 0) {
        return false;
      }
      throttle.acquireBytes(byteCount);
      ReadResult result = peers.callNode(peer, BlobRpc.READ_LARGE_BLOBS, new ReadBlobs(ranges));
      try {
        complete &= storeBlobs(ranges, result, replacedLocations);
      } finally {
        result.payload().release();
      }
    }
    return complete;
  }

  private boolean storeBlobs(
      List<BlobRange> ranges, ReadResult result, Map<BlobRef, BlobLocation> replacedLocations) {
    boolean complete = true;
    long byteCount = 0;
    List<SegmentLog.Entry> entries = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      BlobRange range = ranges.get(index);
      ByteBuffer encoded = result.payload().readSlice(range.getEncodedLength()).nioBuffer().slice();
      ReadStatus status = result.statuses().get(index);
      if (status == ReadStatus.FOUND && range.verify(encoded)) {
        entries.add(
            new SegmentLog.Entry(range.blob(), encoded, replacedLocations.get(range.blob())));
        byteCount += range.blob().length();
      } else {
        complete &= status == ReadStatus.DELETED;
      }
    }
    if (!entries.isEmpty() && !store.getCopyLog().appendEntries(entries).join()) {
      return false;
    }
    byteCounter.increment((double) byteCount);
    return complete;
  }
}
