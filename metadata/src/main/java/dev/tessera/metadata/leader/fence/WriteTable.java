package dev.tessera.metadata.leader.fence;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The first versions and arrival times of a group's latest writes, by hash. Writes fill one small
 * hash table after another, so the lookup for a prompt write ends in the newest of them, and the
 * oldest is dropped as a whole. Not thread-safe.
 */
final class WriteTable {
  /** Above the time for which a gateway sends a write. */
  static final long RETENTION_NANOS = 15_000_000_000L;

  private static final int SLOT_COUNT = 2_048;
  private static final int MAX_ENTRIES_PER_SEGMENT = SLOT_COUNT * 3 / 4;

  /** These segments stay regardless of their age. */
  private static final int MIN_SEGMENT_COUNT = 4;

  /** About 200,000 writes, in 6 MiB on a follower and 12 MiB on the leader. */
  private static final int MAX_SEGMENT_COUNT = 128;

  /** Receives the entries of {@link #visitNewestEntries}. */
  interface EntryVisitor {
    void visitEntry(long hash, long arrivalNanos);
  }

  /** Upper bounds on the first versions and arrival times of some writes. */
  static final class Bounds {
    long firstVersion;
    long arrivalNanos = Long.MIN_VALUE;

    /** Returns no time if all of the writes had reached the leader by {@code version}. */
    long getArrivalNanosAfter(long version) {
      return firstVersion > version ? arrivalNanos : Long.MIN_VALUE;
    }

    void raiseBounds(long otherFirstVersion, long otherArrivalNanos) {
      firstVersion = Math.max(firstVersion, otherFirstVersion);
      arrivalNanos = Math.max(arrivalNanos, otherArrivalNanos);
    }

    void raiseBounds(Bounds other) {
      raiseBounds(other.firstVersion, other.arrivalNanos);
    }
  }

  /**
   * A committed write that has replaced its key's content whatever that was.
   *
   * @param minVersion the lower of its stamp and its first version
   * @param arrivalNanos the earliest arrival, if its gateway has held its body
   */
  record Overwrite(long minVersion, long arrivalNanos, long commitNanos) {}

  private static final class Segment {
    final long[] hashes = new long[SLOT_COUNT];
    final long[] firstVersions = new long[SLOT_COUNT];
    final long[] arrivals = new long[SLOT_COUNT];

    /** Covers this segment and all older ones. */
    final Bounds bounds = new Bounds();

    /** The components of each slot's {@link Overwrite}, or zeros. Only a leader has any. */
    long @Nullable [] overwrites;

    int entryCount;

    /** Returns the slot of {@code hash}, or else an empty one. */
    int findSlot(long hash) {
      int slot = (int) hash & (SLOT_COUNT - 1);
      while (hashes[slot] != hash && hashes[slot] != 0) {
        slot = (slot + 1) & (SLOT_COUNT - 1);
      }
      return slot;
    }
  }

  /** Newest first. */
  private final Deque<Segment> segments = new ArrayDeque<>();

  private final Bounds evicted = new Bounds();

  /** Returns the bounds of all writes that have left the table. */
  Bounds getEvictedBounds() {
    return evicted;
  }

  /** Returns the bounds of all writes that the table has ever had. */
  Bounds getBounds() {
    Bounds bounds = new Bounds();
    bounds.raiseBounds(evicted);
    if (!segments.isEmpty()) {
      bounds.raiseBounds(segments.getFirst().bounds);
    }
    return bounds;
  }

  int getSegmentCount() {
    return segments.size();
  }

  void addWrite(long hash, long firstVersion, long arrivalNanos) {
    Segment segment = segments.peekFirst();
    if (segment == null || segment.entryCount == MAX_ENTRIES_PER_SEGMENT) {
      segment = addSegment();
    }
    int slot = segment.findSlot(hash);
    if (segment.hashes[slot] == 0) {
      segment.hashes[slot] = hash;
      segment.arrivals[slot] = arrivalNanos;
      segment.entryCount++;
    }
    segment.firstVersions[slot] = Math.max(segment.firstVersions[slot], firstVersion);
    segment.arrivals[slot] = Math.max(segment.arrivals[slot], arrivalNanos);
    segment.bounds.raiseBounds(firstVersion, arrivalNanos);
  }

  /** Marks the write of the preceding {@link #addWrite}. */
  void markOverwrite(long hash, Overwrite overwrite) {
    Segment segment = segments.getFirst();
    int slot = segment.findSlot(hash);
    if (segment.hashes[slot] != hash) {
      throw new IllegalStateException("The newest segment has no entry with hash=" + hash);
    }
    if (segment.overwrites == null) {
      segment.overwrites = new long[3 * SLOT_COUNT];
    }
    segment.overwrites[3 * slot] = overwrite.minVersion();
    segment.overwrites[3 * slot + 1] = overwrite.arrivalNanos();
    segment.overwrites[3 * slot + 2] = overwrite.commitNanos();
  }

  /**
   * Raises {@code result} by each entry of {@code hashes} that exceeds {@code stamp} or {@code
   * arrivalNanos}, and possibly by others.
   */
  void findLaterWrites(long[] hashes, long stamp, long arrivalNanos, Bounds result) {
    for (Segment segment : segments) {
      if (segment.bounds.firstVersion <= stamp && segment.bounds.arrivalNanos <= arrivalNanos) {
        return;
      }
      for (long hash : hashes) {
        int slot = segment.findSlot(hash);
        if (segment.hashes[slot] == hash) {
          result.raiseBounds(segment.firstVersions[slot], segment.arrivals[slot]);
        }
      }
    }
  }

  /** Returns the last overwrite of {@code hash}, if it arrived after {@code arrivalNanos}. */
  @Nullable Overwrite findLaterOverwrite(long hash, long arrivalNanos) {
    for (Segment segment : segments) {
      if (segment.bounds.arrivalNanos <= arrivalNanos) {
        break;
      }
      int index = 3 * segment.findSlot(hash);
      long[] values = segment.overwrites;
      if (values != null && values[index] != 0) {
        return values[index + 1] > arrivalNanos
            ? new Overwrite(values[index], values[index + 1], values[index + 2])
            : null;
      }
    }
    return null;
  }

  /**
   * Visits the entries of the newest {@code segmentCount} segments that arrived after {@code
   * minArrivalNanos}. Returns an upper bound on the arrival times of all other writes.
   */
  long visitNewestEntries(int segmentCount, long minArrivalNanos, EntryVisitor visitor) {
    long omittedNanos = evicted.arrivalNanos;
    Iterator<Segment> iterator = segments.iterator();
    for (int count = 0; count < segmentCount && iterator.hasNext(); count++) {
      Segment segment = iterator.next();
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        if (segment.hashes[slot] != 0 && segment.arrivals[slot] > minArrivalNanos) {
          visitor.visitEntry(segment.hashes[slot], segment.arrivals[slot]);
        } else if (segment.hashes[slot] != 0) {
          omittedNanos = Math.max(omittedNanos, segment.arrivals[slot]);
        }
      }
    }
    return iterator.hasNext()
        ? Math.max(omittedNanos, iterator.next().bounds.arrivalNanos)
        : omittedNanos;
  }

  void evictOldSegments(long nowNanos) {
    while (segments.size() > MIN_SEGMENT_COUNT
        && segments.getLast().bounds.arrivalNanos < nowNanos - RETENTION_NANOS) {
      evicted.raiseBounds(segments.removeLast().bounds);
    }
  }

  private Segment addSegment() {
    if (segments.size() == MAX_SEGMENT_COUNT) {
      evicted.raiseBounds(segments.removeLast().bounds);
    }
    Segment segment = new Segment();
    if (!segments.isEmpty()) {
      segment.bounds.raiseBounds(segments.getFirst().bounds);
    }
    segments.addFirst(segment);
    return segment;
  }
}
