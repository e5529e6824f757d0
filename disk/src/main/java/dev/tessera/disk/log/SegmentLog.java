package dev.tessera.disk.log;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A durable sequence of byte strings with consecutive indexes. One thread writes; any may read.
 *
 * <p>A segment ends where the next begins, so truncation and recovery start a new segment and never
 * rewrite one. Each step leaves at least one file, and a sequence that the log once held.
 */
public final class SegmentLog implements AutoCloseable {
  /** Truncations of an idle log reduce its files to at most this size. */
  public static final long MAX_IDLE_FILE_BYTES = 4 << 20;

  /** The limit on released segments that are kept for recycling. */
  private static final int MAX_SPARE_SEGMENTS = 12;

  private final Path directory;
  private final int segmentBytes;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private @Nullable SegmentWriter writer;
  private @Nullable SyncMarkerFile syncMarker;
  private long firstRetainedIndex;
  private int startedSegmentCount;
  private volatile long lastIndex;
  private volatile boolean idle;
  private final AtomicBoolean isRetirementRequested = new AtomicBoolean();
  private volatile boolean hasRetiredSegments;

  private SegmentLog(Path directory, int segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  /** Creates an empty log whose first index is 1. */
  public static void create(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    DurableFiles.createFile(Segment.ofNewFile(directory, 1).file);
  }

  /**
   * Verifies the log, drops a torn last write, and passes each payload to {@code visitor}.
   *
   * @throws CorruptDataException if a record that had been durable is missing or damaged
   */
  public static SegmentLog open(Path directory, int segmentBytes, Consumer<ByteBuffer> visitor)
      throws IOException {
    SegmentLog log = new SegmentLog(directory, segmentBytes);
    if (Files.isDirectory(directory)) {
      for (Path file : DurableFiles.listDirectory(directory)) {
        Segment segment = Segment.ofExistingFile(file);
        if (segment != null && log.segments.put(segment.firstIndex, segment) != null) {
          throw new CorruptDataException("Two log segments have the first index of file=" + file);
        }
      }
    }
    if (log.segments.isEmpty()) {
      throw new CorruptDataException("No log segment in directory=" + directory);
    }
    for (Segment segment : log.segments.values()) {
      Long nextIndex = log.segments.higherKey(segment.firstIndex);
      segment.loadRecords(nextIndex == null ? Long.MAX_VALUE : nextIndex, visitor);
    }
    SyncMarkerFile.verifySegment(directory, log.getLastSegment());
    // A killed process may have left its last batch in the page cache only.
    DurableFiles.syncPath(log.getLastSegment().file);
    log.truncateSuffix(log.getLastSegment().getEndIndex() - 1);
    try {
      log.syncMarker = new SyncMarkerFile(directory);
    } catch (IOException failure) {
      log.close();
      throw failure;
    }
    return log;
  }

  public long getFirstIndex() {
    return segments.firstKey();
  }

  /** Returns the last durable index, or the first index minus one if the log is empty. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns the size of the records above {@code index}. */
  public long countBytesAfter(long index) {
    long firstSegment = Objects.requireNonNullElse(segments.floorKey(index), index);
    return segments.tailMap(firstSegment).values().stream()
        .mapToLong(segment -> segment.countBytesAfter(index))
        .sum();
  }

  /** Returns the verified payload of {@code index}, or null if the log does not hold it. */
  public byte @Nullable [] read(long index) throws IOException {
    Map.Entry<Long, Segment> segment = segments.floorEntry(index);
    return segment == null ? null : segment.getValue().readPayload(index);
  }

  /** Appends {@code payloads} after the last index. They are durable when this returns. */
  public void append(List<byte[]> payloads) throws IOException {
    if (isRetirementRequested.get()) {
      segments.values().forEach(segment -> segment.isRetired = true);
      hasRetiredSegments = true;
      isRetirementRequested.set(false);
    }
    Segment last = getLastSegment();
    if (last.getEndOffset() >= segmentBytes || (last.isRetired && last.firstIndex <= lastIndex)) {
      boolean recycles = countSpareSegments() > 0 && !getFirstSegment().isRetired;
      startSegment(lastIndex + 1, recycles ? getFirstSegment() : null);
    }
    requireNonNull(writer).appendRecords(payloads);
    requireNonNull(syncMarker).markSegment(getLastSegment());
    lastIndex = getLastSegment().getEndIndex() - 1;
  }

  /**
   * Makes the next appends continue in a new file, and {@link #truncatePrefix} delete the present
   * ones instead of recycling them. Callable from any thread.
   */
  public void retireSegments() {
    isRetirementRequested.set(true);
  }

  /**
   * Returns whether a file from before {@link #retireSegments} remains. Callable from any thread.
   */
  public boolean hasRetiredSegments() {
    return isRetirementRequested.get() || hasRetiredSegments;
  }

  /** Returns the total size of the segment files, spare ones included. */
  public long countFileBytes() {
    return segments.values().stream().mapToLong(segment -> segment.file.toFile().length()).sum();
  }

  /**
   * Tells {@link #truncatePrefix} whether so little is appended that recycling is not worth its
   * space.
   */
  public void setIdle(boolean idle) {
    this.idle = idle;
  }

  /** Releases the records below {@code firstIndexKept}. They stay readable until recycled. */
  public void truncatePrefix(long firstIndexKept) throws IOException {
    firstRetainedIndex = firstIndexKept;
    // Keep as many spare segments as the log has needed since the last call.
    int spareCount = Math.min(startedSegmentCount + 1, MAX_SPARE_SEGMENTS);
    if (idle) {
      spareCount = 0;
      endLargeSegment();
    }
    startedSegmentCount = 0;
    while (countSpareSegments() > (getFirstSegment().isRetired ? 0 : spareCount)) {
      deleteSegment(getFirstSegment());
    }
    hasRetiredSegments = segments.values().stream().anyMatch(segment -> segment.isRetired);
  }

  /** Continues in a new file, so that a truncation can delete the last one. */
  private void endLargeSegment() throws IOException {
    Segment last = getLastSegment();
    if (last.firstIndex <= lastIndex && Files.size(last.file) > MAX_IDLE_FILE_BYTES / 2) {
      startSegment(lastIndex + 1, null);
    }
  }

  /** Removes the records above {@code lastIndexKept}. */
  public void truncateSuffix(long lastIndexKept) throws IOException {
    long nextIndex = lastIndexKept + 1;
    while (segments.size() > 1 && getLastSegment().firstIndex > nextIndex) {
      deleteSegment(getLastSegment());
    }
    Segment last = getLastSegment();
    startSegment(nextIndex, last.firstIndex >= nextIndex ? last : null);
    last.dropRecordsFrom(Math.max(nextIndex, last.firstIndex));
  }

  /** Removes every record. The next one gets {@code nextIndex}. */
  public void reset(long nextIndex) throws IOException {
    while (segments.size() > 1) {
      deleteSegment(getLastSegment());
    }
    startSegment(nextIndex, getLastSegment());
  }

  @Override
  public void close() throws IOException {
    try (SyncMarkerFile _ = syncMarker) {
      closeWriter();
    }
  }

  private void closeWriter() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void startSegment(long firstIndex, @Nullable Segment recycled) throws IOException {
    closeWriter();
    Segment segment = Segment.ofNewFile(directory, firstIndex);
    if (recycled == null) {
      DurableFiles.createFile(segment.file);
    } else {
      DurableFiles.renamePath(recycled.file, segment.file);
      segment.isRetired = recycled.isRetired;
    }
    segments.put(firstIndex, segment);
    startedSegmentCount++;
    if (recycled != null) {
      segments.remove(recycled.firstIndex, recycled);
    }
    writer = new SegmentWriter(segment);
    lastIndex = firstIndex - 1;
  }

  private void deleteSegment(Segment segment) throws IOException {
    segments.remove(segment.firstIndex);
    Files.delete(segment.file);
    DurableFiles.syncPath(directory);
  }

  private int countSpareSegments() {
    return Math.max(0, segments.headMap(firstRetainedIndex, true).size() - 1);
  }

  private Segment getFirstSegment() {
    return segments.firstEntry().getValue();
  }

  private Segment getLastSegment() {
    return segments.lastEntry().getValue();
  }
}
