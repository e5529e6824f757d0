package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobLog.Purpose;
import dev.tessera.disk.ResourceExhaustion;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blobs of all volumes on one disk. Small blobs, large blobs and the copies that repair and
 * compaction make have a log each, so none waits behind another, and blobs that have survived a
 * compaction do not share segments with short-lived ones. Thread-safe; reads block.
 */
public final class BlobStore implements AutoCloseable {
  /** The wire version from which segments have footers and may belong to one volume. */
  private static final int VOLUME_SEGMENTS_VERSION = WireVersions.VERSION_4;

  private static final Logger LOG = LoggerFactory.getLogger(BlobStore.class);

  private final SegmentFiles files;
  private final ReadChannels channels;
  private final BlobIndex index;
  private final DiskSpace space;
  private final SpareFiles spares;
  private final BlobLog smallLog;
  private final BlobLog largeLog;
  private final BlobLog copyLog;
  private final CorruptRecords corruptRecords;
  private final boolean lostOpenSegment;
  private final int segmentBytes;
  private final AtomicInteger lastSegmentId = new AtomicInteger();
  private final Set<Integer> corruptFooterIds = ConcurrentHashMap.newKeySet();
  private volatile IntSupplier wireVersion = () -> 0;

  /**
   * Opens the store, and indexes what a crash left unindexed.
   *
   * @param segmentBytes the length at which a segment is sealed
   * @param maxDiskBytes the total length of the segments above which new blobs are rejected
   */
  public BlobStore(
      Path indexDirectory,
      SegmentFiles files,
      int segmentBytes,
      long maxDiskBytes,
      MeterRegistry metrics)
      throws IOException {
    this.files = files;
    this.segmentBytes = segmentBytes;
    repeatPendingPatch();
    channels = new ReadChannels(files);
    index = new BlobIndex(indexDirectory);
    corruptRecords = new CorruptRecords(index, metrics);
    try {
      lostOpenSegment = new SegmentRecovery(this, segmentBytes).recoverSegments();
      space = new DiskSpace(files, index, maxDiskBytes);
      spares = new SpareFiles(files, space, segmentBytes);
    } catch (IOException | RuntimeException failure) {
      // The process may open the store again, which needs the index's lock.
      try (BlobIndex _ = index;
          ReadChannels _ = channels) {
        throw failure;
      }
    }
    lastSegmentId.set(index.listSegments().stream().mapToInt(SegmentState::id).max().orElse(0));
    smallLog = new BlobLog(Purpose.SMALL, this, metrics);
    largeLog = new BlobLog(Purpose.LARGE, this, metrics);
    copyLog = new BlobLog(Purpose.COPY, this, metrics);
  }

  /** Without room for it, the {@link SegmentEraser} repeats it later. */
  private void repeatPendingPatch() throws IOException {
    try {
      SegmentPatch.repeatPending(files);
    } catch (IOException failure) {
      if (!ResourceExhaustion.isCauseOf(failure)) {
        throw failure;
      }
      LOG.warn("Cannot complete the patch of a segment: {}", failure.toString());
    }
  }

  /** Sets the source of the cluster's wire version, which decides the format of new segments. */
  public void setWireVersion(IntSupplier supplier) {
    wireVersion = supplier;
  }

  /** Sets the receiver of the exception that ends a log. Call it before the first append. */
  public void setFailureHandler(Thread.UncaughtExceptionHandler handler) {
    List.of(smallLog, largeLog, copyLog).forEach(log -> log.setFailureHandler(handler));
  }

  boolean usesVolumeSegments() {
    return wireVersion.getAsInt() >= VOLUME_SEGMENTS_VERSION;
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  int allocateSegmentId() {
    return lastSegmentId.incrementAndGet();
  }

  int getLastSegmentId() {
    return lastSegmentId.get();
  }

  /** Returns the modifiable set of the segments that await a rewrite for a corrupt footer. */
  Set<Integer> getCorruptFooterIds() {
    return corruptFooterIds;
  }

  /** Returns whether a client's blob has been stored after {@code timeNanos}. */
  boolean hasClientWritesSince(long timeNanos) {
    return smallLog.getLastCommitNanos() - timeNanos > 0
        || largeLog.getLastCommitNanos() - timeNanos > 0;
  }

  public BlobIndex getIndex() {
    return index;
  }

  public DiskSpace getSpace() {
    return space;
  }

  /** Returns whether commits have been slow for seconds. */
  public boolean isDiskSlow() {
    return files.getStalls().isPersistent(System.nanoTime());
  }

  /** Returns the log for new blobs of one size class. */
  public BlobLog getWriteLog(boolean small) {
    return small ? smallLog : largeLog;
  }

  public BlobLog getCopyLog() {
    return copyLog;
  }

  boolean hasLostOpenSegment() {
    return lostOpenSegment;
  }

  /** Returns the directory of the node's ID on this disk. */
  public Path getNodeDirectory() {
    return files.getPatchPath().resolve("../../..").normalize();
  }

  SegmentFiles getFiles() {
    return files;
  }

  SpareFiles getSpareFiles() {
    return spares;
  }

  /** Fills {@code output}, which has the encoded length of {@code range}, with verified bytes. */
  public ReadStatus readRange(BlobRange range, ByteBuffer output) {
    BlobRef blob = range.blob();
    BatchKey key = BatchKey.of(blob);
    BlobLocation triedLocation = index.readStoredRow(key).getLocation(blob.getSlot());
    if (triedLocation != null
        && triedLocation.length() == blob.length()
        && readRecord(range, triedLocation, output)) {
      return ReadStatus.FOUND;
    }
    while (true) {
      BatchRow row = index.readRow(key);
      BlobLocation location = row.getLocation(blob.getSlot());
      if (location == null || location.length() != blob.length()) {
        return row.isDeleted(blob.getSlot()) ? ReadStatus.DELETED : ReadStatus.ABSENT;
      }
      if (location.equals(triedLocation)) {
        corruptRecords.markCorrupt(List.of(new LocatedBlob(blob, location)));
        return ReadStatus.CORRUPT;
      }
      if (readRecord(range, location, output)) {
        return ReadStatus.FOUND;
      }
      // Compaction may have moved the record and reused its file since the lookup.
      triedLocation = location;
    }
  }

  /**
   * Returns the encoding of {@code range} without verifying it, or no bytes if it cannot be read.
   * Compaction may reuse the file before it is sent, which the receiver's verification detects.
   */
  public RawPayload openRange(BlobRange range) {
    BlobRef blob = range.blob();
    BlobLocation location = index.readStoredRow(BatchKey.of(blob)).getLocation(blob.getSlot());
    if (location == null) {
      location = index.readRow(BatchKey.of(blob)).getLocation(blob.getSlot());
    }
    if (location == null || location.length() != blob.length()) {
      return RawPayload.EMPTY;
    }
    try {
      ByteBuffer checksums = ByteBuffer.allocate(range.getChecksumsLength());
      channels.readFully(location.segmentId(), checksums, getChecksumsOffset(range, location));
      return new RawPayload(
          Unpooled.wrappedBuffer(checksums),
          channels.loadRange(
              location.segmentId(), getDataOffset(range, location), range.getDataLength()));
    } catch (IOException failure) {
      LOG.debug("Cannot read location={}", location, failure);
      return RawPayload.EMPTY;
    }
  }

  static long getChecksumsOffset(BlobRange range, BlobLocation location) {
    return (long) location.offset()
        + SegmentFormat.HEADER_LENGTH
        + (long) range.firstBlock() * Integer.BYTES;
  }

  static long getDataOffset(BlobRange range, BlobLocation location) {
    return (long) location.offset()
        + SegmentFormat.HEADER_LENGTH
        + BlobRange.ofBlob(range.blob()).getChecksumsLength()
        + range.getDataOffset();
  }

  private boolean readRecord(BlobRange range, BlobLocation location, ByteBuffer output) {
    long checksumsOffset = getChecksumsOffset(range, location);
    try {
      if (range.isWholeBlob()) {
        channels.readFully(location.segmentId(), output, checksumsOffset);
      } else {
        int checksumsLength = range.getChecksumsLength();
        channels.readFully(location.segmentId(), output.slice(0, checksumsLength), checksumsOffset);
        channels.readFully(
            location.segmentId(),
            output.slice(checksumsLength, range.getDataLength()),
            getDataOffset(range, location));
      }
      return range.verify(output);
    } catch (IOException failure) {
      throwIfExhausted(failure);
      LOG.debug("Cannot read location={}", location, failure);
      return false;
    }
  }

  /** Ends an operation that lacks a file descriptor, which says nothing about the records. */
  static void throwIfExhausted(IOException failure) {
    if (ResourceExhaustion.isCauseOf(failure)) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "Cannot access a segment: " + failure);
    }
  }

  public CorruptRecords getCorruptRecords() {
    return corruptRecords;
  }

  /** Makes sure that nothing more is appended to a segment, and that all of it is indexed. */
  void sealSegment(int segmentId) {
    List.of(smallLog, largeLog, copyLog).forEach(log -> log.sealSegment(segmentId));
    index.indexQueuedCommits();
  }

  /** Seals the open segments, including any that a log is creating now. */
  void sealAllSegments() {
    List.of(smallLog, largeLog, copyLog).forEach(BlobLog::sealAllSegments);
    index.indexQueuedCommits();
  }

  /** Removes a sealed segment that has no live records. Repeat it after an RpcException. */
  void removeSegment(SegmentState segment, long nowMillis) throws IOException {
    if (!segment.sealed() || segment.liveBytes() != 0) {
      throw new IllegalStateException("Cannot remove segment=" + segment);
    }
    // The index that survives a power loss must not point into the removed segment.
    index.syncUpdates();
    try {
      if (spares.canKeepFile(segment) && !isOfRemovedVolume(segment)) {
        spares.keepFile(segment.id(), nowMillis);
      } else {
        files.deleteSegment(segment.id());
      }
    } catch (IOException failure) {
      throwIfExhausted(failure);
      throw failure;
    }
    channels.closeSegment(segment.id());
    index.removeSegment(segment.id());
    corruptFooterIds.remove(segment.id());
  }

  boolean isOfRemovedVolume(SegmentState segment) {
    return segment.volumeId() != SegmentState.SHARED
        && index.getVolume(segment.volumeId()).removed();
  }

  /** Closes the store. No other method may be running. */
  @Override
  public void close() {
    List.of(smallLog, largeLog, copyLog).forEach(BlobLog::close);
    try (index) {
      channels.close();
    }
  }
}
