package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobLog.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the live records of a segment to the copy log, which sorts them into their volumes'
 * segments. It collects records in one buffer while the log writes those of the other, so reads
 * overlap writes, and sparse records share a commit. For one thread.
 */
final class SegmentRewriter {
  private static final int BUFFER_BYTES = BlobLog.MAX_BULK_COMMIT_BYTES;

  private final BlobStore store;
  private final BlobIndex index;
  private final SegmentReader reader;
  private final List<Entry> collected = new ArrayList<>();
  private ByteBuffer collectingBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer submittedBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** The appends that use {@link #submittedBuffer}. */
  private final List<CompletableFuture<Boolean>> appends = new ArrayList<>();

  SegmentRewriter(BlobStore store) {
    this.store = store;
    index = store.getIndex();
    reader = new SegmentReader(store);
  }

  /**
   * Seals the segment, and returns whether it is left without live records. Some stay if the disk
   * is full, or if a corrupt record awaits its repair.
   */
  boolean copyLiveRecords(int segmentId) throws InterruptedException {
    store.sealSegment(segmentId);
    if (index.getSegment(segmentId).liveBytes() > 0) {
      appendLiveRecords(segmentId);
      index.indexQueuedCommits();
    }
    return index.getSegment(segmentId).liveBytes() == 0;
  }

  private void appendLiveRecords(int segmentId) throws InterruptedException {
    try {
      reader.readSegment(segmentId, (records, _) -> collectRecords(records));
      submitRecords();
    } finally {
      collected.clear();
      collectingBuffer.clear();
      awaitAppends();
    }
  }

  /** Returns false once an append has found the disk full. */
  private boolean collectRecords(List<Entry> records) {
    for (Entry record : records) {
      int length = record.encodedBlob().remaining();
      if (length > collectingBuffer.remaining() && !submitRecords()) {
        return false;
      }
      ByteBuffer copy = collectingBuffer.slice(collectingBuffer.position(), length);
      collectingBuffer.put(record.encodedBlob());
      collected.add(new Entry(record.blob(), copy, record.replaced()));
    }
    return true;
  }

  /** Appends the collected records, or drops them if an earlier append has found the disk full. */
  private boolean submitRecords() {
    boolean stored = awaitAppends();
    ByteBuffer freeBuffer = submittedBuffer;
    submittedBuffer = collectingBuffer;
    collectingBuffer = freeBuffer.clear();
    collected.sort(Comparator.comparingInt(record -> record.blob().volumeId()));
    int next = 0;
    while (stored && next < collected.size()) {
      int first = next++;
      int length = getRecordLength(collected.get(first));
      while (next < collected.size() && canJoinAppend(collected.get(first), length, next)) {
        length += getRecordLength(collected.get(next++));
      }
      appends.add(store.getCopyLog().appendEntries(List.copyOf(collected.subList(first, next))));
    }
    collected.clear();
    return stored;
  }

  private boolean canJoinAppend(Entry first, int appendLength, int recordIndex) {
    Entry record = collected.get(recordIndex);
    return appendLength + getRecordLength(record) < BlobLog.MAX_APPEND_BYTES
        && (record.blob().volumeId() == first.blob().volumeId() || !store.usesVolumeSegments());
  }

  private static int getRecordLength(Entry record) {
    return SegmentFormat.computeRecordLength(record.blob().length());
  }

  /** Waits for all appends, also if one fails, because the others still read their buffer. */
  private boolean awaitAppends() {
    try {
      CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new)).join();
      return appends.stream().allMatch(CompletableFuture::join);
    } finally {
      appends.clear();
    }
  }
}
