package dev.tessera.blob.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** The new or reused file to which a {@link BlobLog} appends, on that log's thread. */
final class OpenSegment {
  /**
   * Synchronizing a file that has grown takes twice as long, because its metadata is written too.
   * So a short commit that extends the file also writes zeros for the next ones to overwrite.
   */
  private static final int SHORT_COMMIT_BYTES = 32 << 10;

  private static final int ZEROS_AHEAD_BYTES = 512 << 10;

  private final SegmentFiles files;
  private final FileChannel file;
  private final int salt;
  private int length;
  private int fileLength;

  OpenSegment(SegmentFiles files, SpareFiles spares, int segmentId) throws IOException {
    this.files = files;
    SpareFiles.Spare spare = spares.takeFile();
    if (spare == null) {
      file = files.createSegment(segmentId);
      salt = 0;
    } else {
      file = files.reuseSpare(spare.formerSegmentId(), segmentId);
      salt = spare.salt();
      length = SegmentFormat.ALIGNMENT;
      fileLength = (int) file.size();
    }
  }

  int getSalt() {
    return salt;
  }

  /** Returns the offset after the last durable commit. */
  int getLength() {
    return length;
  }

  /** Writes the commit before the position of {@code buffer}, in parts of {@code maxWriteBytes}. */
  void writeCommit(ByteBuffer buffer, int maxWriteBytes) throws IOException {
    if (buffer.position() <= SHORT_COMMIT_BYTES && length + buffer.position() > fileLength) {
      SegmentFormat.writeZeros(ZEROS_AHEAD_BYTES, buffer);
    }
    int byteCount = buffer.position();
    fileLength = Math.max(fileLength, length + byteCount);
    for (int start = 0; start < byteCount; start += maxWriteBytes) {
      files.writeBlocks(
          file, buffer.slice(start, Math.min(maxWriteBytes, byteCount - start)), length + start);
    }
  }

  /** Makes the written commit of {@code commitLength} bytes durable. */
  void syncCommit(int commitLength) throws IOException {
    files.syncBlocks(file);
    length += commitLength;
  }

  /** Frees the part of a reused file that no commit has reached. */
  void freeUnusedEnd() throws IOException {
    if (fileLength > length + ZEROS_AHEAD_BYTES) {
      fileLength = length;
      file.truncate(length);
    }
  }

  void close() throws IOException {
    file.truncate(length).close();
  }
}
