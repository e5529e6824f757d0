package dev.tessera.blob.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the length of each segment file with the index, and verifies the records of a segment
 * that differs or that was indexed from its footer. Of the other segments it reads two blocks, once
 * after the start.
 */
public final class SegmentChecker {
  /** Bounds the time for which one call verifies the segments that were indexed from footers. */
  private static final long MAX_READ_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final Logger LOG = LoggerFactory.getLogger(SegmentChecker.class);

  private final BlobStore store;
  private final Set<Integer> unverifiedIds = ConcurrentHashMap.newKeySet();

  /** The segments with {@link SegmentState#needsVerification}. */
  private final Set<Integer> unreadIds = ConcurrentHashMap.newKeySet();

  /** The file length at which each differing segment was verified, by segment ID. */
  private final Map<Integer, Long> verifiedLengths = new HashMap<>();

  private final AtomicInteger faultCount = new AtomicInteger();
  private boolean endsChecked;

  /** Compares the lengths, so that {@link #getUnverifiedCount} is valid from the first report. */
  public SegmentChecker(BlobStore store) {
    this.store = store;
    store.getIndex().listSegments().stream()
        .filter(SegmentState::needsVerification)
        .forEach(segment -> unreadIds.add(segment.id()));
    compareLengths();
    if (store.hasLostOpenSegment() || store.getCorruptRecords().countCorrupt() > 0) {
      faultCount.incrementAndGet();
    }
  }

  /**
   * Returns a count that rises with each differing segment, and starts above 0 if the store opened
   * with corrupt records or without an open segment. Thread-safe.
   */
  public int getFaultCount() {
    return faultCount.get();
  }

  /** Returns the number of differing segments whose records are not verified yet. Thread-safe. */
  public int getUnverifiedCount() {
    return unverifiedIds.size();
  }

  /**
   * Returns the number of segments whose records only a footer has confirmed. They need not delay a
   * move, because the new replica verifies each blob that it copies. Thread-safe.
   */
  public int getUnreadCount() {
    return unreadIds.size();
  }

  /**
   * Marks the corrupt records of all differing segments, and of some unread ones. Call it from one
   * thread.
   */
  public void checkSegments() throws InterruptedException {
    compareLengths();
    if (endsChecked && unverifiedIds.isEmpty() && unreadIds.isEmpty()) {
      return;
    }
    SegmentReader reader = new SegmentReader(store);
    for (int segmentId : List.copyOf(unverifiedIds)) {
      verifySegment(reader, segmentId);
    }
    if (!endsChecked) {
      checkEnds(reader);
      endsChecked = true;
    }
    verifyUnreadSegments(reader);
  }

  private void verifyUnreadSegments(SegmentReader reader) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int segmentId : List.copyOf(unreadIds)) {
      reader.readSegment(segmentId, (_, _) -> true);
      store.getIndex().markVerified(segmentId);
      unreadIds.remove(segmentId);
      if (System.nanoTime() - startNanos >= MAX_READ_NANOS) {
        return;
      }
    }
  }

  /** Finds the segments that have the indexed length but other content, such as zeros. */
  private void checkEnds(SegmentReader reader) throws InterruptedException {
    for (SegmentState segment : store.getIndex().listSegments()) {
      if (segment.sealed()
          && !verifiedLengths.containsKey(segment.id())
          && !reader.verifyEnds(segment.id())
          && store.getIndex().getSegment(segment.id()).liveBytes() > 0) {
        unverifiedIds.add(segment.id());
        verifySegment(reader, segment.id());
      }
    }
  }

  private void verifySegment(SegmentReader reader, int segmentId) throws InterruptedException {
    // A log must not keep appending to a file that has been deleted or replaced.
    store.sealSegment(segmentId);
    long fileLength = store.getFiles().readLength(segmentId);
    LOG.warn(
        "Verifying segmentId={}, which has fileLength={} and indexedLength={}",
        segmentId,
        fileLength,
        store.getIndex().getSegment(segmentId).length());
    reader.readSegment(segmentId, (_, _) -> true);
    verifiedLengths.put(segmentId, fileLength);
    faultCount.incrementAndGet();
    unverifiedIds.remove(segmentId);
  }

  private void compareLengths() {
    BlobIndex index = store.getIndex();
    verifiedLengths.keySet().removeIf(id -> index.getSegment(id).liveBytes() == 0);
    for (SegmentState segment : index.listSegments()) {
      long fileLength = store.getFiles().readLength(segment.id());
      boolean differs =
          segment.sealed() ? fileLength != segment.length() : fileLength < segment.length();
      // The live bytes are read again, because compaction may have removed the file meanwhile.
      if (differs
          && index.getSegment(segment.id()).liveBytes() > 0
          && verifiedLengths.getOrDefault(segment.id(), -1L) != fileLength) {
        unverifiedIds.add(segment.id());
      }
    }
  }
}
