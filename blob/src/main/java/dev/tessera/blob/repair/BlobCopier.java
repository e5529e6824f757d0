package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobLocation;
import dev.tessera.blob.store.BlobLog;
import dev.tessera.blob.store.BlobStore;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Copies blobs from another replica into this node's store, at a limited rate. Blocks. */
final class BlobCopier {
  /** The blobs that one call did not copy. */
  static final class Result {
    /** The peer has no intact copy of these. */
    final Set<BlobRef> missingBlobs = new HashSet<>();

    final List<BlobRef> deletedBlobs = new ArrayList<>();

    /** The peer has intact copies of these, for which this node has no room. */
    final List<BlobRef> unstoredBlobs = new ArrayList<>();

    boolean diskFull;

    /** Returns whether each blob is now durable here or deleted at the peer. */
    boolean isComplete() {
      return missingBlobs.isEmpty() && !diskFull;
    }
  }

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

  Throttle getThrottle() {
    return throttle;
  }

  long getCopiedBytes() {
    return (long) byteCounter.count();
  }

  /**
   * Copies {@code blobs} from {@code peer} durably.
   *
   * @param replacedLocations the location of the corrupt record of each blob that has one
   */
  Result copyBlobs(NodeRef peer, List<BlobRef> blobs, Map<BlobRef, BlobLocation> replacedLocations)
      throws InterruptedException {
    Result outcome = new Result();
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
        outcome.diskFull = true;
        return outcome;
      }
      throttle.acquireBytes(byteCount);
      ReadResult result =
          peers.callNode(peer, BlobRpc.READ_LARGE_BLOBS, new ReadBlobs(ranges, true));
      try {
        storeBlobs(ranges, result, replacedLocations, outcome);
      } finally {
        result.payload().release();
      }
    }
    return outcome;
  }

  private void storeBlobs(
      List<BlobRange> ranges,
      ReadResult result,
      Map<BlobRef, BlobLocation> replacedLocations,
      Result outcome) {
    long byteCount = 0;
    List<BlobLog.Entry> entries = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      BlobRange range = ranges.get(index);
      ByteBuffer encoded = result.payload().readSlice(range.getEncodedLength()).nioBuffer().slice();
      ReadStatus status = result.statuses().get(index);
      if (status == ReadStatus.FOUND && range.verify(encoded)) {
        entries.add(new BlobLog.Entry(range.blob(), encoded, replacedLocations.get(range.blob())));
        byteCount += range.blob().length();
      } else if (status == ReadStatus.DELETED) {
        outcome.deletedBlobs.add(range.blob());
      } else {
        outcome.missingBlobs.add(range.blob());
      }
    }
    if (!entries.isEmpty()
        && !(store.getSpace().hasRoomForRepair()
            && store.getCopyLog().appendEntries(entries).join())) {
      outcome.diskFull = true;
      entries.forEach(entry -> outcome.unstoredBlobs.add(entry.blob()));
    } else {
      byteCounter.increment((double) byteCount);
    }
  }
}
