package dev.tessera.disk.log;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * States how much of the last segment is durable, which lets recovery tell damage to the last batch
 * from a torn write. It is a file of its own, so that no damaged block holds both. It uses the
 * segment's salt, and so says nothing once another segment has started.
 */
final class SyncMarkerFile implements AutoCloseable {
  static final String NAME = "synced";

  private final FileChannel channel;

  /** Creates the file if it is missing, as in a log of an earlier release. */
  SyncMarkerFile(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    if (Files.notExists(file)) {
      DurableFiles.replaceFile(file, new byte[RecordHeader.BYTES]);
    }
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
  }

  /**
   * Checks the loaded {@code lastSegment} against the file. A torn marker passes, because the batch
   * for which it was written has not been acknowledged.
   *
   * @throws CorruptDataException if the segment lacks a record that had been durable
   */
  static void verifySegment(Path directory, Segment lastSegment) throws IOException {
    Path file = directory.resolve(NAME);
    if (Files.notExists(file)) {
      return;
    }
    RecordHeader marker =
        RecordHeader.readFrom(ByteBuffer.wrap(CheckedReads.readFile(file)), 0, lastSegment.salt);
    if (marker != null && marker.index() > lastSegment.getEndIndex()) {
      throw lastSegment.createCorruptionException(lastSegment.getEndIndex());
    }
  }

  /** Stores durably that all records of {@code segment} are durable. */
  void markSegment(Segment segment) throws IOException {
    ByteBuffer marker = ByteBuffer.allocate(RecordHeader.BYTES);
    RecordHeader.ofSyncMarker(segment.getEndIndex()).writeTo(marker, segment.salt);
    DurableFiles.writeFully(channel, marker.flip(), 0);
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
