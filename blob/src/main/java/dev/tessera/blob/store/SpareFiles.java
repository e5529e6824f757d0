package dev.tessera.blob.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The files of compacted segments, kept for new segments. A commit to a reused file allocates no
 * blocks, whereas a deletion can make the disk discard all of them, which delays every commit
 * (journal/disk-stalls.md). Any thread may take a file; only the compactor calls the other methods.
 */
final class SpareFiles {
  /** A file whose first block durably holds {@code salt}. */
  record Spare(int formerSegmentId, int salt, long sinceMillis) {}

  private static final int MAX_FILE_COUNT = 32;

  /** Spare files may use this fraction of the space that is free for new blobs. */
  private static final double MAX_FREE_SPACE_FRACTION = 0.1;

  private final SegmentFiles files;
  private final DiskSpace space;
  private final int segmentBytes;
  private final Queue<Spare> spares = new ConcurrentLinkedQueue<>();
  private final SecureRandom random = new SecureRandom();
  private final ByteBuffer firstBlock = SegmentFiles.allocateAligned(SegmentFormat.ALIGNMENT);

  /** Deletes the spare files of an earlier process, whose salt may not be durable. */
  SpareFiles(SegmentFiles files, DiskSpace space, int segmentBytes) throws IOException {
    this.files = files;
    this.space = space;
    this.segmentBytes = segmentBytes;
    for (int formerSegmentId : files.listSpareIds()) {
      files.deleteSpare(formerSegmentId);
    }
  }

  @Nullable Spare takeFile() {
    return spares.poll();
  }

  /** Returns a salt that no client can guess. It is not 0, which stands for none. Thread-safe. */
  int createSalt() {
    int salt;
    do {
      salt = random.nextInt();
    } while (salt == 0);
    return salt;
  }

  /** Returns whether {@code segment} has a file of full length, and there is room for it. */
  boolean canKeepFile(SegmentState segment) {
    return segment.length() >= segmentBytes
        && spares.size() < computeMaxFileCount()
        && Files.exists(files.getPath(segment.id()));
  }

  void keepFile(int segmentId, long nowMillis) throws IOException {
    int salt = createSalt();
    SegmentFormat.writeSalt(salt, firstBlock.clear());
    try (FileChannel file = files.createSpare(segmentId)) {
      files.writeBlocks(file, firstBlock.flip(), 0);
      files.syncBlocks(file);
    }
    spares.add(new Spare(segmentId, salt, nowMillis));
  }

  /**
   * Deletes the oldest file if it has waited since {@code sinceMillis}, or if there are too many.
   * Returns whether it did.
   */
  boolean deleteUnneededFile(long sinceMillis) throws IOException {
    Spare oldest = spares.peek();
    if (oldest != null
        && (oldest.sinceMillis() <= sinceMillis || spares.size() > computeMaxFileCount())
        && spares.remove(oldest)) {
      files.deleteSpare(oldest.formerSegmentId());
      return true;
    }
    return false;
  }

  /** Deletes all files. */
  void deleteAllFiles() throws IOException {
    while (deleteUnneededFile(Long.MAX_VALUE)) {}
  }

  private long computeMaxFileCount() {
    return Math.min(
        MAX_FILE_COUNT, (long) (space.getFreeBytes() * MAX_FREE_SPACE_FRACTION) / segmentBytes);
  }
}
