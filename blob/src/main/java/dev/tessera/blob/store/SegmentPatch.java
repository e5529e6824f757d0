package dev.tessera.blob.store;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites the dead records of a sealed segment with zeros, and replaces its footer by one
 * without them. Their headers stay, so that the records after them can be parsed without a footer.
 *
 * <p>A power loss can destroy a block that is being written, and a dead record shares its first and
 * last block with live ones. So a patch is durable in a file of its own before the segment is
 * written, and the next start repeats it.
 *
 * @param salt that of the segment, whose ID a later one may get
 * @param extents in the order of their offsets; they do not overlap
 */
record SegmentPatch(int segmentId, int salt, List<Extent> extents) {
  /** Whole blocks, which get {@code content}, or zeros if that is empty. */
  record Extent(int offset, int length, byte[] content) {}

  private static final int BLOCK_BYTES = SegmentFormat.ALIGNMENT;
  private static final RecordFormat<SegmentPatch> FORMAT =
      new RecordFormat<>(1, Codec.of(SegmentPatch.class));
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPatch.class);

  /**
   * Returns the patch that leaves only {@code liveRecords}, or null if a block is unreadable or the
   * new footer is longer than the old one.
   */
  static @Nullable SegmentPatch create(
      SegmentReader reader,
      SegmentState segment,
      SegmentFooter footer,
      List<LocatedBlob> liveRecords,
      List<LocatedBlob> deadRecords)
      throws InterruptedException {
    ByteBuffer firstBlock = ByteBuffer.allocate(BLOCK_BYTES);
    if (!reader.copyBytes(segment.id(), 0, firstBlock)) {
      return null;
    }
    int salt = SegmentFormat.parseSalt(firstBlock);
    SegmentFooter.Builder builder = new SegmentFooter.Builder();
    builder.addRecords(liveRecords);
    int footerLength = builder.computeLength();
    if (footerLength > segment.footerLength()) {
      return null;
    }
    NavigableMap<Integer, Extent> extents = new TreeMap<>();
    for (LocatedBlob record : deadRecords) {
      if (!addRecord(reader, record.location(), extents)) {
        return null;
      }
    }
    // A shorter footer still ends the file.
    byte[] tail = new byte[segment.footerLength()];
    builder
        .encodeFooter(segment.id(), footer.volumeId(), salt, segment.length() - footerLength)
        .get(tail, tail.length - footerLength, footerLength);
    extents.put(
        segment.length() - tail.length,
        new Extent(segment.length() - tail.length, tail.length, tail));
    return new SegmentPatch(segment.id(), salt, List.copyOf(extents.values()));
  }

  private static boolean addRecord(
      SegmentReader reader, BlobLocation location, Map<Integer, Extent> extents)
      throws InterruptedException {
    int end = location.getEndOffset();
    for (int start = location.offset() + SegmentFormat.HEADER_LENGTH; start < end; ) {
      int blockOffset = start / BLOCK_BYTES * BLOCK_BYTES;
      if (start == blockOffset && end - start >= BLOCK_BYTES) {
        int length = (end - start) / BLOCK_BYTES * BLOCK_BYTES;
        extents.put(start, new Extent(start, length, new byte[0]));
        start += length;
        continue;
      }
      Extent block = extents.get(blockOffset);
      if (block == null) {
        block = new Extent(blockOffset, BLOCK_BYTES, new byte[BLOCK_BYTES]);
        if (!reader.copyBytes(location.segmentId(), blockOffset, ByteBuffer.wrap(block.content))) {
          return false;
        }
        extents.put(blockOffset, block);
      }
      int partEnd = Math.min(end, blockOffset + BLOCK_BYTES);
      Arrays.fill(block.content, start - blockOffset, partEnd - blockOffset, (byte) 0);
      start = partEnd;
    }
    return true;
  }

  long countBytes() {
    return extents.stream().mapToLong(Extent::length).sum();
  }

  /** Applies this patch durably. After a failure, call {@link #repeatPending} before another. */
  void applyTo(SegmentFiles files) throws IOException {
    DurableFiles.replaceFile(files.getPatchPath(), FORMAT.encode(this));
    writeExtents(files);
    // The file has bytes of live records, which must not outlast those records.
    DurableFiles.deleteFile(files.getPatchPath());
  }

  /** Completes the patch that a crash or a failure has interrupted, if there is one. */
  static void repeatPending(SegmentFiles files) throws IOException {
    Path path = files.getPatchPath();
    if (Files.exists(path)) {
      try {
        SegmentPatch patch = FORMAT.decode(CheckedReads.readFile(path), path);
        if (patch.hasSegment(files)) {
          patch.writeExtents(files);
        }
      } catch (CorruptDataException failure) {
        LOG.warn("Ignoring file={}: {}", path, failure.getMessage());
      }
    }
    DurableFiles.deleteFile(path);
  }

  private boolean hasSegment(SegmentFiles files) throws IOException {
    if (files.readLength(segmentId) != extents.getLast().offset + extents.getLast().length) {
      return false;
    }
    try (FileChannel segment = files.openCached(segmentId)) {
      return SegmentFormat.readSalt(segment) == salt;
    }
  }

  private void writeExtents(SegmentFiles files) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel segment = files.openForPatch(segmentId)) {
      ByteBuffer buffer =
          arena.allocate(DurableFiles.MAX_BULK_TRANSFER_BYTES, BLOCK_BYTES).asByteBuffer();
      for (Extent extent : extents) {
        for (int start = 0; start < extent.length; start += buffer.capacity()) {
          int length = Math.min(buffer.capacity(), extent.length - start);
          if (extent.content.length == 0) {
            SegmentFormat.writeZeros(length, buffer.clear());
          } else {
            buffer.clear().put(extent.content, start, length);
          }
          files.writeBlocks(segment, buffer.flip(), extent.offset + start);
        }
      }
      files.syncBlocks(segment);
    }
  }
}
