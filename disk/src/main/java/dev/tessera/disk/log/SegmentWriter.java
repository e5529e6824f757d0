package dev.tessera.disk.log;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.ResourceExhaustion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Appends to the last segment. It overwrites blocks that the file already has, so fdatasync needs
 * no commit of the file system's journal, which would wait for the writes of other files.
 */
final class SegmentWriter implements AutoCloseable {
  private static final int EXTENSION_BYTES = 1 << 20;

  /** Holds the entries that arrive until the leader has noticed that the disk has no free block. */
  static final int MIN_HEADROOM_BYTES = EXTENSION_BYTES / 2;

  private final Segment segment;
  private final FileChannel channel;
  private long fileBytes;

  SegmentWriter(Segment segment) throws IOException {
    this.segment = segment;
    channel = FileChannel.open(segment.file, StandardOpenOption.WRITE);
    fileBytes = channel.size();
  }

  /** Writes {@code payloads} durably, with one fdatasync. */
  void appendRecords(List<byte[]> payloads) throws IOException {
    int batchBytes = 0;
    for (byte[] payload : payloads) {
      batchBytes += RecordHeader.BYTES + payload.length;
    }
    int offset = segment.getEndOffset();
    int zeroBytes = (long) offset + batchBytes > fileBytes ? EXTENSION_BYTES : 0;
    ByteBuffer batch = ByteBuffer.allocate(batchBytes + zeroBytes);
    long batchIndex = segment.getEndIndex();
    long index = batchIndex;
    for (byte[] payload : payloads) {
      RecordHeader.ofPayload(index++, batchIndex, payload).writeTo(batch, segment.salt);
      batch.put(payload);
    }
    try {
      DurableFiles.writeFully(channel, batch.clear(), offset);
      fileBytes = Math.max(fileBytes, (long) offset + batch.capacity());
      keepHeadroom((long) offset + batchBytes);
      channel.force(false);
    } catch (IOException failure) {
      discardFailedWrite(offset, failure);
      throw failure;
    }
    payloads.forEach(payload -> segment.addRecord(payload.length));
  }

  /** Extends the file before the records reach its end, unless the disk lacks the space. */
  private void keepHeadroom(long endOffset) throws IOException {
    if (fileBytes - endOffset >= MIN_HEADROOM_BYTES) {
      return;
    }
    int zeroBytes = (int) (endOffset + EXTENSION_BYTES - fileBytes);
    try {
      DurableFiles.writeFully(channel, ByteBuffer.allocate(zeroBytes), fileBytes);
      fileBytes += zeroBytes;
    } catch (IOException failure) {
      if (!ResourceExhaustion.isCauseOf(failure)) {
        throw failure;
      }
    }
  }

  /** After a failed fsync, Linux keeps the pages as clean: recovery must not find them there. */
  private void discardFailedWrite(int offset, IOException failure) {
    try {
      channel.truncate(offset);
    } catch (IOException secondFailure) {
      failure.addSuppressed(secondFailure);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
