package dev.tessera.disk.log;

import dev.tessera.disk.DurableFiles;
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
      channel.force(false);
    } catch (IOException failure) {
      discardFailedWrite(offset, failure);
      throw failure;
    }
    fileBytes = Math.max(fileBytes, (long) offset + batch.capacity());
    payloads.forEach(payload -> segment.addRecord(payload.length));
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
