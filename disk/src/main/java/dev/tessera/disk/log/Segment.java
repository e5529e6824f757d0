package dev.tessera.disk.log;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log, named by its first index and a random salt. The salt is part of each header
 * checksum, so a rename invalidates every record in the file, and no payload can imitate a header.
 */
final class Segment {
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{19})-([0-9a-f]{16})\\.log");
  private static final SecureRandom SALTS = new SecureRandom();

  final Path file;
  final long firstIndex;
  final long salt;

  /** Whether the file may hold bytes from before {@link SegmentLog#retireSegments}. */
  boolean isRetired;

  /** The offset of each record, followed by the end of the last. */
  private int[] offsets = new int[64];

  private int recordCount;

  private Segment(Path file, long firstIndex, long salt) {
    this.file = file;
    this.firstIndex = firstIndex;
    this.salt = salt;
  }

  /** Names a new segment, without creating its file. */
  static Segment ofNewFile(Path directory, long firstIndex) {
    long salt = SALTS.nextLong();
    String name = String.format(Locale.ROOT, "%019d-%016x.log", firstIndex, salt);
    return new Segment(directory.resolve(name), firstIndex, salt);
  }

  /** Returns the segment that {@code file} holds, not yet loaded, or null for any other file. */
  static @Nullable Segment ofExistingFile(Path file) {
    Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        ? new Segment(
            file, Long.parseLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2)))
        : null;
  }

  /**
   * Indexes the file's records and passes their payloads to {@code visitor}.
   *
   * @param endIndex the first index of the next segment, which supersedes any later record here;
   *     {@link Long#MAX_VALUE} for the last segment, which alone may end in a torn write
   */
  void loadRecords(long endIndex, Consumer<ByteBuffer> visitor) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(CheckedReads.readFile(file));
    while (getEndIndex() < endIndex) {
      ByteBuffer payload = RecordHeader.readPayload(content, getEndOffset(), salt, getEndIndex());
      if (payload == null) {
        if (endIndex != Long.MAX_VALUE || hasLaterBatch(content)) {
          throw createCorruptionException(getEndIndex());
        }
        return;
      }
      addRecord(payload.remaining());
      visitor.accept(payload);
    }
  }

  /** Returns whether any header proves that the record at the end index had been durable. */
  private boolean hasLaterBatch(ByteBuffer content) {
    long endIndex = getEndIndex();
    for (int offset = getEndOffset(); offset <= content.limit() - RecordHeader.BYTES; offset++) {
      long distance = content.getLong(offset) - endIndex;
      if (distance > 0 && distance < content.limit()) {
        RecordHeader header = RecordHeader.readFrom(content, offset, salt);
        if (header != null && header.batchIndex() > endIndex) {
          return true;
        }
      }
    }
    return false;
  }

  /** Reads and verifies a payload. Returns null if the record has been removed from the log. */
  byte @Nullable [] readPayload(long index) throws IOException {
    int offset;
    ByteBuffer record;
    synchronized (this) {
      if (index >= getEndIndex()) {
        return null;
      }
      offset = offsets[(int) (index - firstIndex)];
      record = ByteBuffer.allocate(offsets[(int) (index - firstIndex) + 1] - offset);
    }
    try (FileChannel channel = FileChannel.open(file)) {
      DurableFiles.readFully(channel, record, offset);
    } catch (EOFException _) {
      // The incomplete record fails its verification.
    } catch (NoSuchFileException removed) {
      return null;
    } catch (IOException failure) {
      throw CheckedReads.classifyFailure(file, failure);
    }
    if (RecordHeader.readPayload(record.flip(), 0, salt, index) != null) {
      return Arrays.copyOfRange(record.array(), RecordHeader.BYTES, record.limit());
    }
    if (Files.notExists(file)) {
      return null; // The file was recycled during the read.
    }
    throw createCorruptionException(index);
  }

  synchronized void addRecord(int payloadLength) {
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[recordCount + 1] = offsets[recordCount] + RecordHeader.BYTES + payloadLength;
    recordCount++;
  }

  synchronized void dropRecordsFrom(long index) {
    recordCount = (int) Math.min(recordCount, index - firstIndex);
  }

  /** Returns the index after the last record. */
  synchronized long getEndIndex() {
    return firstIndex + recordCount;
  }

  synchronized int getEndOffset() {
    return offsets[recordCount];
  }

  /** Returns the size of the records above {@code index}. */
  synchronized int countBytesAfter(long index) {
    return getEndOffset() - offsets[Math.clamp(index + 1 - firstIndex, 0, recordCount)];
  }

  CorruptDataException createCorruptionException(long index) {
    return new CorruptDataException("Log record index=" + index + " is corrupt in file=" + file);
  }
}
