package dev.tessera.blob.store;

import static dev.tessera.blob.store.SegmentState.SHARED;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments to which one {@link BlobLog} appends: a shared one, and one for each of a bounded
 * number of volumes. It belongs to that log's thread, except for {@link #isOpen}.
 */
final class OpenSegments {
  /** Twice the writable volumes of a node. Any further volume uses the shared segment. */
  static final int MAX_VOLUME_COUNT = 24;

  /** After this time without a commit, a segment frees its unused end and may lose its slot. */
  static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(OpenSegments.class);

  private final BlobStore store;

  /** The log's buffer, which is free between two commits. */
  private final ByteBuffer buffer;

  private final Map<Integer, OpenSegment> segmentsByVolumeId = new HashMap<>();

  /** Holds each ID from before the index knows it until the commit that seals it is queued. */
  private final Set<Integer> openIds = ConcurrentHashMap.newKeySet();

  OpenSegments(BlobStore store, ByteBuffer buffer) {
    this.store = store;
    this.buffer = buffer;
  }

  boolean isOpen(int segmentId) {
    return openIds.contains(segmentId);
  }

  /** Returns whether the volume has a segment or may get one. It may seal an idle one for that. */
  boolean reserveSlot(int volumeId) throws IOException {
    int sharedCount = segmentsByVolumeId.containsKey(SHARED) ? 1 : 0;
    if (segmentsByVolumeId.containsKey(volumeId)
        || segmentsByVolumeId.size() - sharedCount < MAX_VOLUME_COUNT) {
      return true;
    }
    long nowNanos = System.nanoTime();
    OpenSegment oldest =
        segmentsByVolumeId.values().stream()
            .filter(segment -> segment.getVolumeId() != SHARED)
            .max(Comparator.comparingLong(segment -> nowNanos - segment.getLastCommitNanos()))
            .orElseThrow();
    if (nowNanos - oldest.getLastCommitNanos() < IDLE_NANOS) {
      return false;
    }
    sealSegment(oldest);
    return true;
  }

  /** Returns the segment of {@code volumeId}, unless one has to be created. */
  @Nullable OpenSegment findSegment(int volumeId) throws IOException {
    OpenSegment segment = segmentsByVolumeId.get(volumeId);
    if (segment != null && !segment.hasFooter() && store.usesVolumeSegments()) {
      sealSegment(segment);
      return null;
    }
    return segment;
  }

  OpenSegment createSegment(int volumeId) throws IOException {
    int id = store.allocateSegmentId();
    OpenSegment segment =
        new OpenSegment(
            store.getFiles(), store.getSpareFiles(), id, volumeId, store.usesVolumeSegments());
    segmentsByVolumeId.put(volumeId, segment);
    openIds.add(id);
    // The next start can then notice the loss of this file, even if no record was indexed.
    store.getIndex().addEmptySegment(id);
    return segment;
  }

  /** Frees the unused ends of the idle segments, or of all on a nearly full disk. */
  void freeUnusedEnds() throws IOException {
    long nowNanos = System.nanoTime();
    boolean isNearlyFull = store.getSpace().isNearlyFull();
    for (OpenSegment segment : segmentsByVolumeId.values()) {
      if (isNearlyFull || nowNanos - segment.getLastCommitNanos() >= IDLE_NANOS) {
        segment.freeUnusedEnd();
      }
    }
  }

  /** Seals the segment with {@code segmentId} if it is open. */
  void sealSegment(int segmentId) throws IOException {
    for (OpenSegment segment : List.copyOf(segmentsByVolumeId.values())) {
      if (segment.getId() == segmentId) {
        sealSegment(segment);
      }
    }
  }

  void sealAllSegments() throws IOException {
    for (OpenSegment segment : List.copyOf(segmentsByVolumeId.values())) {
      sealSegment(segment);
    }
  }

  /** Closes the files that are still open, without writing to them. */
  void abandonFiles() {
    for (OpenSegment segment : segmentsByVolumeId.values()) {
      try {
        segment.abandonFile();
      } catch (IOException failure) {
        LOG.debug("Cannot close segmentId={}", segment.getId(), failure);
      }
    }
  }

  /** Seals {@code segment}, without a footer if the disk has no room for that. */
  void sealSegment(OpenSegment segment) throws IOException {
    try {
      segment.writeFooter(buffer);
    } catch (IOException failure) {
      store.getSpace().throwUnlessFull(failure);
      LOG.warn("Disk filled before the footer of segmentId={}", segment.getId(), failure);
    }
    store.getIndex().addCommit(segment.closeFile());
    segmentsByVolumeId.remove(segment.getVolumeId());
    openIds.remove(segment.getId());
  }
}
