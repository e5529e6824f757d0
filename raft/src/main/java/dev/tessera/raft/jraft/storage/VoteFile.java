package dev.tessera.raft.jraft.storage;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Stores a {@link VoteRecord} twice, in separate blocks. An update overwrites both with one
 * fdatasync, so it is quick and works on a full disk, and one damaged block loses nothing.
 */
final class VoteFile {
  private static final int COPY_BYTES = 4096;

  /** The version covers the replica's log and directory layout too. */
  private static final RecordFormat<VoteRecord> FORMAT =
      new RecordFormat<>(1, Codec.of(VoteRecord.class));

  private VoteFile() {}

  static void create(Path file, VoteRecord record) throws IOException {
    DurableFiles.replaceFile(file, encodeCopies(record).array());
  }

  static void update(Path file, VoteRecord record) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(channel, encodeCopies(record), 0);
      channel.force(false);
    }
  }

  static VoteRecord read(Path file) throws IOException {
    VoteRecord newest = null;
    for (int offset = 0; offset < 2 * COPY_BYTES; offset += COPY_BYTES) {
      try {
        VoteRecord copy = FORMAT.decode(readCopy(file, offset), file);
        newest = newest == null || copy.sequence() > newest.sequence() ? copy : newest;
      } catch (CorruptDataException damagedCopy) {
        if (offset > 0 && newest == null) {
          throw damagedCopy;
        }
      }
    }
    return requireNonNull(newest);
  }

  private static byte[] readCopy(Path file, int offset) throws IOException {
    ByteBuffer copy = ByteBuffer.allocate(COPY_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      DurableFiles.readFully(channel, copy, offset);
    } catch (EOFException _) {
      // The checksum decides whether the record is complete.
    } catch (IOException failure) {
      throw CheckedReads.classifyFailure(file, failure);
    }
    return copy.array();
  }

  private static ByteBuffer encodeCopies(VoteRecord record) {
    byte[] copy = FORMAT.encode(record);
    return ByteBuffer.allocate(2 * COPY_BYTES).put(0, copy).put(COPY_BYTES, copy);
  }
}
