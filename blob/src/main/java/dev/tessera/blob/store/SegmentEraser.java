package dev.tessera.blob.store;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Removes the bytes of deleted blobs from a store's files. It overwrites them in place, or compacts
 * their segment if that costs less (journal/erasure.md). It skips the segments that have lost no
 * record since their last erasure, so an interrupted pass repeats little. For one thread.
 */
public final class SegmentEraser {
  /** What a write at another position costs a rotating disk, as a number of bytes. */
  private static final long SEEK_BYTES = 256 << 10;

  private static final long LEASE_POLL_MILLIS = 1_000;

  private final BlobStore store;
  private final BlobIndex index;
  private final Compactor compactor;
  private final Throttle throttle;
  private final Counter overwrittenCounter;
  private final Counter copiedCounter;
  private final AtomicInteger remainingCount = new AtomicInteger();

  public SegmentEraser(
      BlobStore store, Compactor compactor, long bytesPerSecond, MeterRegistry metrics) {
    this.store = store;
    this.compactor = compactor;
    index = store.getIndex();
    throttle = new Throttle(bytesPerSecond);
    overwrittenCounter =
        metrics.counter("tessera.blob.erasure.written.bytes", "method", "overwrite");
    copiedCounter = metrics.counter("tessera.blob.erasure.written.bytes", "method", "copy");
  }

  /** Returns the number of segments that the running pass has yet to erase. Thread-safe. */
  public int getRemainingCount() {
    return remainingCount.get();
  }

  public Throttle getThrottle() {
    return throttle;
  }

  /**
   * Erases the blobs that are deleted now. Needs wire version 4, and blocks.
   *
   * @throws RpcException if some remain, after it has erased the others
   */
  public void eraseSegments() throws IOException, InterruptedException {
    Set<BatchKey> leasedKeys = new HashSet<>(listLeasedBatches());
    eraseUnleasedBlobs();
    if (!leasedKeys.isEmpty()) {
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BlobRpc.LEASE_MILLIS);
      // A batch that is leased again has been reclaimed in between.
      for (leasedKeys.retainAll(Set.copyOf(listLeasedBatches()));
          !leasedKeys.isEmpty();
          leasedKeys.retainAll(Set.copyOf(listLeasedBatches()))) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new RpcException(
              RpcException.Code.UNAVAILABLE,
              "Deleted blobs of batchCount=%d are still kept for downloads"
                  .formatted(leasedKeys.size()));
        }
        Thread.sleep(LEASE_POLL_MILLIS);
      }
      eraseUnleasedBlobs();
    }
  }

  private List<BatchKey> listLeasedBatches() {
    index.indexQueuedCommits();
    return index.listKeys(IndexKeys.DEFERRED, BatchKey.MIN, Integer.MAX_VALUE);
  }

  private void eraseUnleasedBlobs() throws IOException, InterruptedException {
    try {
      repeatPendingPatch();
      store.sealAllSegments();
      List<Integer> segmentIds =
          index.listSegments().stream()
              .filter(segment -> !segment.isErased())
              .map(SegmentState::id)
              .sorted()
              .toList();
      SegmentReader reader = new SegmentReader(store);
      List<Integer> failedIds = new ArrayList<>();
      remainingCount.set(segmentIds.size());
      for (int segmentId : segmentIds) {
        if (!eraseSegment(reader, segmentId)) {
          failedIds.add(segmentId);
        }
        remainingCount.decrementAndGet();
      }
      deleteSpareBytes();
      if (!failedIds.isEmpty()) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "Cannot compact segmentCount=%d from segmentId=%d: the disk is full, or a corrupt record awaits its repair"
                .formatted(failedIds.size(), failedIds.getFirst()));
      }
    } catch (IOException failure) {
      BlobStore.throwIfExhausted(failure);
      throw failure;
    }
  }

  /** A compaction would pass the file to a new segment while the patch still writes to it. */
  private void repeatPendingPatch() throws IOException, InterruptedException {
    compactor.lock.lockInterruptibly();
    try {
      SegmentPatch.repeatPending(store.getFiles());
    } finally {
      compactor.lock.unlock();
    }
  }

  /** Spare files have the bytes of compacted segments, and so do the ends of reused ones. */
  private void deleteSpareBytes() throws IOException, InterruptedException {
    compactor.lock.lockInterruptibly();
    try {
      store.getSpareFiles().deleteAllFiles();
      store.sealAllSegments();
      DurableFiles.syncPath(requireNonNull(store.getFiles().getPatchPath().getParent()));
    } finally {
      compactor.lock.unlock();
    }
  }

  /** Returns false if the segment keeps dead records. */
  private boolean eraseSegment(SegmentReader reader, int segmentId)
      throws IOException, InterruptedException {
    long byteCount;
    boolean isErased = true;
    compactor.lock.lockInterruptibly();
    try {
      SegmentState segment = index.getSegment(segmentId);
      if (!segment.sealed()) {
        return true; // It is compacted already, or newer than this pass.
      }
      byteCount = overwriteRecords(reader, segment);
      if (byteCount < 0) {
        isErased = compactor.compactSegment(segment, /* canWait= */ true);
        copiedCounter.increment(segment.liveBytes());
        byteCount = 2L * segment.liveBytes();
      }
    } finally {
      compactor.lock.unlock();
    }
    throttle.acquireBytes(byteCount);
    return isErased;
  }

  /** Returns the cost in bytes, or -1 if the segment needs a compaction instead. */
  private long overwriteRecords(SegmentReader reader, SegmentState segment)
      throws IOException, InterruptedException {
    // Only a footer lists the dead records, and shows that no old bytes follow them.
    SegmentFooter footer =
        segment.footerLength() == 0 || store.getFiles().readLength(segment.id()) != segment.length()
            ? null
            : reader.readFooter(segment.id());
    if (footer == null || segment.liveBytes() == 0) {
      return -1;
    }
    List<LocatedBlob> liveRecords = new ArrayList<>();
    List<LocatedBlob> deadRecords = new ArrayList<>();
    Map<BatchKey, BatchRow> rows = new HashMap<>();
    long costBytes = footer.length();
    for (LocatedBlob record : footer.records()) {
      BatchRow row = rows.computeIfAbsent(BatchKey.of(record.blob()), index::readStoredRow);
      if (record.location().equals(row.getLocation(record.blob().getSlot()))) {
        liveRecords.add(record);
      } else {
        deadRecords.add(record);
        costBytes += SEEK_BYTES + record.location().getRecordLength();
      }
    }
    if (!deadRecords.isEmpty()) {
      SegmentPatch patch =
          costBytes > SEEK_BYTES + 2L * segment.liveBytes()
              ? null
              : SegmentPatch.create(reader, segment, footer, liveRecords, deadRecords);
      if (patch == null) {
        return -1;
      }
      // The index that survives a power loss must not point to an overwritten record.
      index.syncUpdates();
      patch.applyTo(store.getFiles());
      overwrittenCounter.increment((double) patch.countBytes());
    }
    // This count is from before the lookups, so a deletion since then is found next time.
    index.markErased(segment.id(), segment.liveBytes());
    return costBytes;
  }
}
