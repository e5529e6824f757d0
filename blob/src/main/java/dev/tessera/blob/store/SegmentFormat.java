package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of a segment: a sequence of commits, each a run of records that is padded to a
 * multiple of {@link #ALIGNMENT}, so that no commit rewrites a block of an earlier one. A record is
 * a header and the {@link BlobRange} encoding of the whole blob. The header is the format version
 * (1 byte), volume ID, generation, blob ID, length, and the CRC32C of those XOR the segment's salt.
 *
 * <p>A file starts with a block of padding that holds a random salt, so that neither the old
 * records of a reused file nor a client's bytes pass as records or as the {@link SegmentFooter}.
 * Before wire version 4, only reused files have that block, and the others have salt 0.
 */
final class SegmentFormat {
  static final byte VERSION = 1;
  static final int ALIGNMENT = 4096;
  static final int HEADER_LENGTH = 1 + 4 * Integer.BYTES + Long.BYTES;

  /** Starts the padding. It is not zero, because that is what a torn write leaves. */
  private static final byte PADDING_MARKER = -1;

  private SegmentFormat() {}

  static int computeRecordLength(int blobLength) {
    return HEADER_LENGTH + BlobRange.computeEncodedLength(blobLength);
  }

  static int alignUp(int length) {
    return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  static void writeSalt(int salt, ByteBuffer output) {
    output.put(PADDING_MARKER).putInt(salt);
    writeZeros(ALIGNMENT - output.position(), output);
  }

  static int readSalt(FileChannel segment) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(1 + Integer.BYTES);
    segment.read(start, 0);
    return parseSalt(start);
  }

  static int parseSalt(ByteBuffer start) {
    return start.get(0) == PADDING_MARKER ? start.getInt(1) : 0;
  }

  static void writeRecord(BlobRef blob, ByteBuffer encodedBlob, int salt, ByteBuffer output) {
    int start = output.position();
    output.put(VERSION).putInt(blob.volumeId()).putInt(blob.generation());
    output.putLong(blob.id()).putInt(blob.length());
    output.putInt(computeHeaderChecksum(output, start) ^ salt).put(encodedBlob.duplicate());
  }

  /** Pads a commit. An empty one becomes one block of padding. */
  static void writePadding(ByteBuffer output) {
    if (output.position() == 0 || output.position() % ALIGNMENT != 0) {
      output.put(PADDING_MARKER);
      writeZeros(alignUp(output.position()) - output.position(), output);
    }
  }

  static void writeZeros(int length, ByteBuffer output) {
    MemorySegment.ofBuffer(output).asSlice(0, length).fill((byte) 0);
    output.position(output.position() + length);
  }

  /**
   * Returns the intact records of {@code input}, the bytes of a segment from {@code baseOffset}. It
   * stops at the first damaged header and never searches for the next, because a blob's own bytes
   * may look like records.
   */
  static List<LocatedBlob> parseRecords(int segmentId, int baseOffset, int salt, ByteBuffer input) {
    List<LocatedBlob> records = new ArrayList<>();
    int start = 0;
    while (start + HEADER_LENGTH <= input.limit()) {
      if (isPadding(input, start, baseOffset + start == 0)) {
        start = alignUp(start + 1);
        continue;
      }
      input.position(start);
      byte version = input.get();
      BlobRef blob = new BlobRef(input.getInt(), input.getInt(), input.getLong(), input.getInt());
      if (input.getInt() != (computeHeaderChecksum(input, start) ^ salt)) {
        break;
      }
      if (version != VERSION) {
        throw new IllegalStateException(
            "segmentId=%d has formatVersion=%d, but this release reads %d"
                .formatted(segmentId, version, VERSION));
      }
      BlobRange range = BlobRange.ofBlob(blob);
      if (range.getEncodedLength() <= input.remaining() && range.verify(input.slice())) {
        records.add(
            new LocatedBlob(blob, new BlobLocation(segmentId, baseOffset + start, blob.length())));
      }
      start += computeRecordLength(blob.length());
    }
    return records;
  }

  /**
   * Returns whether the marker and zeros are at {@code start}. After the marker alone, which may be
   * the corrupt first byte of a header, the next block could hold a client's bytes.
   */
  private static boolean isPadding(ByteBuffer input, int start, boolean hasSalt) {
    if (input.get(start) != PADDING_MARKER) {
      return false;
    }
    int end = Math.min(start + HEADER_LENGTH, alignUp(start + 1));
    for (int offset = start + 1 + (hasSalt ? Integer.BYTES : 0); offset < end; offset++) {
      if (input.get(offset) != 0) {
        return false;
      }
    }
    return true;
  }

  private static int computeHeaderChecksum(ByteBuffer buffer, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, HEADER_LENGTH - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
