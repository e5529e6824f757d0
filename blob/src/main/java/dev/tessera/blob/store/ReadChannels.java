package dev.tessera.blob.store;

import dev.tessera.disk.DurableFiles;
import dev.tessera.rpc.FileRange;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Keeps segments open for reads through the page cache. An open costs more than a cached read. */
final class ReadChannels implements AutoCloseable {
  /** Bounds the file descriptors. Segments have consecutive IDs, so few of them share a slot. */
  private static final int SLOT_COUNT = 512;

  private record OpenSegment(int id, FileChannel channel) {}

  private final SegmentFiles files;
  private final AtomicReferenceArray<@Nullable OpenSegment> slots =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private final FileChannel nullDevice;

  ReadChannels(SegmentFiles files) throws IOException {
    this.files = files;
    nullDevice = FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE);
  }

  /** Fills the remaining bytes of {@code output} from {@code offset} of a segment. */
  void readFully(int segmentId, ByteBuffer output, long offset) throws IOException {
    try {
      DurableFiles.readFully(getChannel(segmentId), output.slice(), offset);
    } catch (IOException _) {
      // Another thread may have closed the channel, which must not be reported as corruption.
      try (FileChannel segment = files.openCached(segmentId)) {
        DurableFiles.readFully(segment, output.slice(), offset);
      }
    }
  }

  /**
   * Brings bytes of a segment into the page cache without copying them, so that the event loop that
   * sends them does not wait for the disk. The result has its own descriptor, because a slot's may
   * be closed and its number reused before then.
   */
  FileRange loadRange(int segmentId, long offset, int length) throws IOException {
    FileChannel segment = getChannel(segmentId);
    for (long position = offset; position < offset + length; ) {
      long byteCount = segment.transferTo(position, offset + length - position, nullDevice);
      if (byteCount == 0) {
        throw new EOFException("Segment ends at offset=" + position);
      }
      position += byteCount;
    }
    return new FileRange(files.openCached(segmentId), offset, length);
  }

  /** Releases the file of a segment that has been removed. */
  void closeSegment(int segmentId) throws IOException {
    replaceSlot(segmentId % SLOT_COUNT, null);
  }

  private FileChannel getChannel(int segmentId) throws IOException {
    OpenSegment open = slots.get(segmentId % SLOT_COUNT);
    if (open != null && open.id() == segmentId && open.channel().isOpen()) {
      return open.channel();
    }
    FileChannel channel = files.openCached(segmentId);
    replaceSlot(segmentId % SLOT_COUNT, new OpenSegment(segmentId, channel));
    if (Files.notExists(files.getPath(segmentId))) {
      closeSegment(segmentId);
    }
    return channel;
  }

  private void replaceSlot(int slot, @Nullable OpenSegment replacement) throws IOException {
    OpenSegment previous = slots.getAndSet(slot, replacement);
    if (previous != null) {
      previous.channel().close();
    }
  }

  @Override
  public void close() {
    try (nullDevice) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        replaceSlot(slot, null);
      }

    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
