package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last blocks of a sealed segment, which list all its records, so that the index can be rebuilt
 * without reading them. A footer is a sequence of {@link Run}s, zeros up to the trailer, and the
 * trailer: the length of the runs, the volume ID, the magic number, and a checksum.
 *
 * <p>A footer is written only after every record in it is durable. Its checksum covers the
 * segment's ID, its length and its random salt, so neither a client's bytes at the end of a file
 * nor the old footer of a reused file pass. A segment with salt 0 has no footer.
 *
 * @param length the length of the footer, a multiple of {@link SegmentFormat#ALIGNMENT}
 * @param volumeId see {@link SegmentState#volumeId}
 * @param records in the order of their offsets
 */
record SegmentFooter(int length, int volumeId, List<LocatedBlob> records) {
  /** Adjacent records with consecutive blob IDs, {@code gap} bytes after the previous record. */
  record Run(int gap, int volumeId, int generation, long firstId, int[] lengths) {}

  static final int TRAILER_LENGTH = 4 * Integer.BYTES;

  /** A segment is sealed once its runs have this length, which bounds a builder's memory. */
  static final int FULL_RUNS_BYTES = 2 << 20;

  /** The run of a record is shorter than twice that record, and one commit may follow the limit. */
  static final int MAX_LENGTH = FULL_RUNS_BYTES + 2 * BlobLog.MAX_COMMIT_BYTES;

  /** "TSF" and the format version. */
  private static final int MAGIC = 0x54534601;

  private static final Codec<Run> RUN_CODEC = Codec.of(Run.class);

  /** Collects the records of an open segment. */
  static final class Builder {
    private final ByteBuf runs = Unpooled.buffer();
    private int recordsEnd;

    /** Adds durable records, which must follow the earlier ones in the order of their offsets. */
    void addRecords(List<LocatedBlob> records) {
      int next = 0;
      while (next < records.size()) {
        int first = next++;
        while (next < records.size() && isSuccessor(records.get(next - 1), records.get(next))) {
          next++;
        }
        addRun(records.subList(first, next));
      }
    }

    private static boolean isSuccessor(LocatedBlob previous, LocatedBlob record) {
      return record.location().offset() == previous.location().getEndOffset()
          && record.blob().id() == previous.blob().id() + 1
          && record.blob().generation() == previous.blob().generation()
          && record.blob().volumeId() == previous.blob().volumeId();
    }

    private void addRun(List<LocatedBlob> records) {
      BlobRef first = records.getFirst().blob();
      int gap = records.getFirst().location().offset() - recordsEnd;
      if (gap < 0) {
        throw new IllegalStateException(
            "record=%s precedes recordsEnd=%d".formatted(records.getFirst(), recordsEnd));
      }
      int[] lengths = new int[records.size()];
      for (int index = 0; index < lengths.length; index++) {
        lengths[index] = records.get(index).blob().length();
      }
      RUN_CODEC.write(
          new Run(gap, first.volumeId(), first.generation(), first.id(), lengths), runs);
      recordsEnd = records.getLast().location().getEndOffset();
    }

    int computeLength() {
      return SegmentFormat.alignUp(runs.readableBytes() + TRAILER_LENGTH);
    }

    boolean isFull() {
      return runs.readableBytes() >= FULL_RUNS_BYTES;
    }

    /** Returns the footer that starts at {@code offset} of a segment. */
    ByteBuffer encodeFooter(int segmentId, int volumeId, int salt, int offset) {
      return SegmentFooter.encodeFooter(runs.nioBuffer(), segmentId, volumeId, salt, offset);
    }
  }

  static ByteBuffer encodeFooter(
      ByteBuffer runs, int segmentId, int volumeId, int salt, int offset) {
    int runsLength = runs.remaining();
    ByteBuffer footer = ByteBuffer.allocate(SegmentFormat.alignUp(runsLength + TRAILER_LENGTH));
    footer.put(runs).position(footer.limit() - TRAILER_LENGTH);
    footer.putInt(runsLength).putInt(volumeId).putInt(MAGIC);
    return footer.putInt(computeChecksum(footer, segmentId, salt, offset)).flip();
  }

  /** Returns the length of the footer that {@code input} claims to end with, or 0. */
  static int parseLength(ByteBuffer input) {
    int trailerOffset = input.limit() - TRAILER_LENGTH;
    if (trailerOffset < 0 || input.getInt(trailerOffset + 2 * Integer.BYTES) != MAGIC) {
      return 0;
    }
    int runsLength = input.getInt(trailerOffset);
    return runsLength < 0 || runsLength > MAX_LENGTH - TRAILER_LENGTH
        ? 0
        : SegmentFormat.alignUp(runsLength + TRAILER_LENGTH);
  }

  /**
   * Returns the footer that {@code input}, the bytes from {@code offset} to the end of a segment,
   * consists of, or null if that is no intact footer of this segment.
   */
  static @Nullable SegmentFooter parseFooter(
      int segmentId, int salt, int offset, ByteBuffer input) {
    int length = input.limit();
    if (salt == 0
        || length == 0
        || parseLength(input) != length
        || input.getInt(length - Integer.BYTES)
            != computeChecksum(input, segmentId, salt, offset)) {
      return null;
    }
    int volumeId = input.getInt(length - TRAILER_LENGTH + Integer.BYTES);
    ByteBuf runs = Unpooled.wrappedBuffer(input.slice(0, input.getInt(length - TRAILER_LENGTH)));
    try {
      return new SegmentFooter(length, volumeId, parseRuns(runs, segmentId, volumeId, offset));
    } catch (MalformedMessageException _) {
      return null;
    }
  }

  private static List<LocatedBlob> parseRuns(
      ByteBuf runs, int segmentId, int volumeId, int footerOffset) {
    List<LocatedBlob> records = new ArrayList<>();
    long offset = 0;
    while (runs.isReadable()) {
      Run run = RUN_CODEC.read(runs);
      offset += run.gap();
      if (run.gap() < 0 || (volumeId != SegmentState.SHARED && volumeId != run.volumeId())) {
        throw new MalformedMessageException("run=%s in volumeId=%d".formatted(run, volumeId));
      }
      long blobId = run.firstId();
      for (int length : run.lengths()) {
        if (length <= 0
            || length > BlobRef.MAX_LENGTH
            || offset + SegmentFormat.computeRecordLength(length) > footerOffset) {
          throw new MalformedMessageException(
              "length=%d at offset=%d with footerOffset=%d"
                  .formatted(length, offset, footerOffset));
        }
        BlobLocation location = new BlobLocation(segmentId, (int) offset, length);
        records.add(
            new LocatedBlob(
                new BlobRef(run.volumeId(), run.generation(), blobId++, length), location));
        offset = location.getEndOffset();
      }
    }
    return records;
  }

  private static int computeChecksum(ByteBuffer footer, int segmentId, int salt, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Integer.BYTES).putInt(segmentId).putInt(offset).flip());
    checksum.update(footer.slice(0, footer.limit() - Integer.BYTES));
    return (int) checksum.getValue() ^ salt;
  }
}
