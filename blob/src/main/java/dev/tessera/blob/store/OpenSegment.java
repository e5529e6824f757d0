package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.Commit;
import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The new or reused file to which a {@link BlobLog} appends, on that log's thread. */
final class OpenSegment {
  /**
   * Synchronizing a file that has grown takes twice as long, because its metadata is written too.
   * So a short commit that extends a shared segment also writes zeros for the next to overwrite.
   */
  private static final int SHORT_COMMIT_BYTES = 32 << 10;

  private static final int ZEROS_AHEAD_BYTES = 512 << 10;

  private final SegmentFiles files;
  private final int id;
  private final int volumeId;
  private final FileChannel file;
  private final int salt;
  private final SegmentFooter.@Nullable Builder footer;
  private int length;
  private int footerLength;
  private int fileLength;
  private long lastCommitNanos = System.nanoTime();

  OpenSegment(SegmentFiles files, SpareFiles spares, int id, int volumeId, boolean hasFooter)
      throws IOException {
    this.files = files;
    this.id = id;
    this.volumeId = volumeId;
    footer = hasFooter ? new SegmentFooter.Builder() : null;
    SpareFiles.Spare spare = spares.takeFile();
    if (spare == null) {
      file = files.createSegment(id);
      salt = hasFooter ? spares.createSalt() : 0;
    } else {
      file = files.reuseSpare(spare.formerSegmentId(), id);
      salt = spare.salt();
      length = SegmentFormat.ALIGNMENT;
      fileLength = (int) file.size();
    }
  }

  int getId() {
    return id;
  }

  int getVolumeId() {
    return volumeId;
  }

  int getSalt() {
    return salt;
  }

  /** Returns the offset after the last durable commit. */
  int getLength() {
    return length;
  }

  long getLastCommitNanos() {
    return lastCommitNanos;
  }

  boolean hasFooter() {
    return footer != null;
  }

  boolean isFull(int segmentBytes) {
    return length >= segmentBytes || (footer != null && footer.isFull());
  }

  /** Clears {@code buffer} for the records of a commit. The first one also carries the salt. */
  void startCommit(ByteBuffer buffer) {
    buffer.clear();
    if (length == 0 && salt != 0) {
      SegmentFormat.writeSalt(salt, buffer);
    }
  }

  /** Writes the commit before the position of {@code buffer}, in parts of {@code maxWriteBytes}. */
  void writeCommit(ByteBuffer buffer, int maxWriteBytes) throws IOException {
    if (volumeId == SegmentState.SHARED
        && buffer.position() <= SHORT_COMMIT_BYTES
        && length + buffer.position() > fileLength) {
      SegmentFormat.writeZeros(ZEROS_AHEAD_BYTES, buffer);
    }
    int byteCount = buffer.position();
    fileLength = Math.max(fileLength, length + byteCount);
    for (int start = 0; start < byteCount; start += maxWriteBytes) {
      files.writeBlocks(
          file, buffer.slice(start, Math.min(maxWriteBytes, byteCount - start)), length + start);
    }
  }

  /** Makes the written commit of {@code commitLength} bytes durable, and returns it. */
  Commit syncCommit(int commitLength, List<NewRecord> records) throws IOException {
    files.syncBlocks(file);
    lastCommitNanos = System.nanoTime();
    if (footer != null) {
      footer.addRecords(
          records.stream()
              .map(record -> new LocatedBlob(record.blob(), record.location()))
              .toList());
    }
    length += commitLength;
    return new Commit(id, length - commitLength, length, false, records, 0, volumeId);
  }

  /** Frees the part of a reused file that no commit has reached. */
  void freeUnusedEnd() throws IOException {
    if (fileLength > length + ZEROS_AHEAD_BYTES) {
      fileLength = length;
      file.truncate(length);
    }
  }

  /**
   * Writes the footer through {@code buffer}. It needs no fdatasync, because recovery reads the
   * records of a segment whose footer is missing or torn.
   */
  void writeFooter(ByteBuffer buffer) throws IOException {
    if (footer == null || length == 0) {
      return;
    }
    ByteBuffer encoded = footer.encodeFooter(id, volumeId, salt, length);
    for (int start = 0; start < encoded.limit(); start += DurableFiles.MAX_BULK_TRANSFER_BYTES) {
      int partLength = Math.min(DurableFiles.MAX_BULK_TRANSFER_BYTES, encoded.limit() - start);
      files.writeBlocks(
          file, buffer.clear().put(encoded.slice(start, partLength)).flip(), length + start);
    }
    footerLength = encoded.limit();
  }

  /** Closes the file of a failed log, so that its disk can be unmounted. */
  void abandonFile() throws IOException {
    file.close();
  }

  /** Closes the file, and returns the commit that seals it. */
  Commit closeFile() throws IOException {
    file.truncate(length + footerLength).close();
    return new Commit(id, length, length + footerLength, true, List.of(), footerLength, volumeId);
  }
}
