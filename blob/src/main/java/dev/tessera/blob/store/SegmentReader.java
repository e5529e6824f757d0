package dev.tessera.blob.store;

import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and verifies the live records of whole segments for one background thread. It bypasses the
 * page cache, so it checks what is on the disk and evicts nothing.
 */
final class SegmentReader {
  /** Receives the intact records of one read, whose buffers are valid until it returns. */
  interface Visitor {
    /** Returns whether to continue. */
    boolean visitRecords(List<BlobLog.Entry> records, int byteCount) throws InterruptedException;
  }

  /** Reading a gap of this length costs less than another request. */
  private static final int MAX_GAP_BYTES = 128 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  private final BlobStore store;
  private final ByteBuffer buffer = SegmentFiles.allocateAligned(BlobLog.MAX_APPEND_BYTES);

  SegmentReader(BlobStore store) {
    this.store = store;
  }

  /** Passes a segment's intact records to {@code visitor}, and reports the others as corrupt. */
  void readSegment(int segmentId, Visitor visitor) throws InterruptedException {
    List<LocatedBlob> records = store.getIndex().listSegmentBlobs(segmentId);
    int next = 0;
    while (next < records.size()) {
      int first = next++;
      int start =
          records.get(first).location().offset()
              / SegmentFormat.ALIGNMENT
              * SegmentFormat.ALIGNMENT;
      while (next < records.size()
          && getEnd(records.get(next)) - start < BlobLog.MAX_APPEND_BYTES
          && records.get(next).location().offset() - getEnd(records.get(next - 1))
              <= MAX_GAP_BYTES) {
        next++;
      }
      int length = SegmentFormat.alignUp(getEnd(records.get(next - 1))) - start;
      readBlocks(segmentId, start, length);
      if (!visitor.visitRecords(verifyRecords(records.subList(first, next), start), length)) {
        return;
      }
    }
  }

  /** Returns whether the first and the last block of a segment's live records are intact. */
  boolean verifyEnds(int segmentId) throws InterruptedException {
    List<LocatedBlob> records = store.getIndex().listSegmentBlobs(segmentId);
    return records.isEmpty()
        || (verifyBlock(records.getFirst(), 0)
            && verifyBlock(records.getLast(), records.getLast().blob().length() - 1));
  }

  /** Returns whether the blob's bytes at the location of {@code record} are intact. */
  boolean verifyRecord(LocatedBlob record) throws InterruptedException {
    BlobLocation location = record.location();
    if (location.segmentId() == BlobLocation.NO_SEGMENT) {
      return false;
    }
    int start = location.offset() / SegmentFormat.ALIGNMENT * SegmentFormat.ALIGNMENT;
    readBlocks(location.segmentId(), start, SegmentFormat.alignUp(getEnd(record)) - start);
    return sliceIntactBlob(record, start) != null;
  }

  /** Returns the footer with which a segment's file ends, or null if it has no intact one. */
  @Nullable SegmentFooter readFooter(int segmentId) throws InterruptedException {
    long fileLength = store.getFiles().readLength(segmentId);
    ByteBuffer block = ByteBuffer.allocate(SegmentFormat.ALIGNMENT);
    if (fileLength < 2 * SegmentFormat.ALIGNMENT
        || fileLength > Integer.MAX_VALUE
        || fileLength % SegmentFormat.ALIGNMENT != 0
        || !copyBytes(segmentId, fileLength - SegmentFormat.ALIGNMENT, block)) {
      return null;
    }
    int length = SegmentFooter.parseLength(block);
    int offset = (int) fileLength - length;
    if (length == 0 || offset < SegmentFormat.ALIGNMENT) {
      return null;
    }
    int lastBlockOffset = length - SegmentFormat.ALIGNMENT;
    ByteBuffer footer = ByteBuffer.allocate(length).put(lastBlockOffset, block.array());
    for (int start = 0; start < lastBlockOffset; start += DurableFiles.MAX_BULK_TRANSFER_BYTES) {
      int partLength = Math.min(DurableFiles.MAX_BULK_TRANSFER_BYTES, lastBlockOffset - start);
      if (!copyBytes(segmentId, (long) offset + start, footer.slice(start, partLength))) {
        return null;
      }
    }
    return copyBytes(segmentId, 0, block.clear())
        ? SegmentFooter.parseFooter(segmentId, SegmentFormat.parseSalt(block), offset, footer)
        : null;
  }

  private boolean verifyBlock(LocatedBlob record, int blobOffset) throws InterruptedException {
    BlobRange range = BlobRange.ofBytes(record.blob(), blobOffset, 1);
    BlobLocation location = record.location();
    ByteBuffer encoded = ByteBuffer.allocate(range.getEncodedLength());
    int checksumsLength = range.getChecksumsLength();
    return copyBytes(
            location.segmentId(),
            BlobStore.getChecksumsOffset(range, location),
            encoded.slice(0, checksumsLength))
        && copyBytes(
            location.segmentId(),
            BlobStore.getDataOffset(range, location),
            encoded.slice(checksumsLength, range.getDataLength()))
        && range.verify(encoded);
  }

  /** Returns whether the segment had enough bytes from {@code offset} to fill {@code output}. */
  boolean copyBytes(int segmentId, long offset, ByteBuffer output) throws InterruptedException {
    int skippedLength = (int) (offset % SegmentFormat.ALIGNMENT);
    int end = skippedLength + output.remaining();
    readBlocks(segmentId, (int) (offset - skippedLength), SegmentFormat.alignUp(end));
    output.put(buffer.slice(skippedLength, output.remaining()));
    return end <= buffer.position();
  }

  /** Reads as much as possible; the buffer's position tells how much that was. */
  private void readBlocks(int segmentId, int start, int length) throws InterruptedException {
    buffer.clear().limit(length);
    try (FileChannel segment = store.getFiles().openUncached(segmentId)) {
      DurableFiles.readFully(segment, buffer, start);
    } catch (IOException failure) {
      // An interrupt closes the channel, which says nothing about the records.
      if (Thread.interrupted()) {
        throw new InterruptedException("Interrupted while reading segmentId=" + segmentId);
      }
      BlobStore.throwIfExhausted(failure);
      LOG.debug("Cannot read segmentId={} from offset={}", segmentId, start, failure);
    }
  }

  private List<BlobLog.Entry> verifyRecords(List<LocatedBlob> records, int start) {
    List<BlobLog.Entry> entries = new ArrayList<>();
    List<LocatedBlob> corrupt = new ArrayList<>();
    for (LocatedBlob record : records) {
      ByteBuffer encoded = sliceIntactBlob(record, start);
      if (encoded != null) {
        entries.add(new BlobLog.Entry(record.blob(), encoded, record.location()));
      } else {
        corrupt.add(record);
      }
    }
    store.getCorruptRecords().markCorrupt(corrupt);
    return entries;
  }

  /** Returns the encoded blob in the buffer, which was read from {@code start}, if it is intact. */
  private @Nullable ByteBuffer sliceIntactBlob(LocatedBlob record, int start) {
    BlobRange range = BlobRange.ofBlob(record.blob());
    int offset = record.location().offset() - start + SegmentFormat.HEADER_LENGTH;
    ByteBuffer encoded = buffer.slice(offset, range.getEncodedLength());
    return getEnd(record) - start <= buffer.position() && range.verify(encoded) ? encoded : null;
  }

  private static int getEnd(LocatedBlob record) {
    return record.location().getEndOffset();
  }
}
