package dev.tessera.blob.disk;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a disk, whatever directory it is mounted on. The node raises {@code generation} every
 * second and records it in its {@link DiskTable}, which exposes an old copy.
 */
public record DiskLabel(int nodeId, long diskId, long generation) {
  public static final String FILE_NAME = "disk-label";

  /** The file has two slots, so that an update needs no free space and a torn one loses nothing. */
  private static final int SLOT_BYTES = 4096;

  private static final RecordFormat<DiskLabel> FORMAT =
      new RecordFormat<>(1, Codec.of(DiskLabel.class));

  /** Returns the newest intact label of {@code directory}, or null if it has no label file. */
  public static @Nullable DiskLabel readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = Arrays.copyOf(input.readNBytes(2 * SLOT_BYTES), 2 * SLOT_BYTES);
    } catch (NoSuchFileException _) {
      return null;
    }
    DiskLabel newest = null;
    for (int offset = 0; offset < bytes.length; offset += SLOT_BYTES) {
      try {
        DiskLabel label =
            FORMAT.decode(Arrays.copyOfRange(bytes, offset, offset + SLOT_BYTES), file);
        newest = newest == null || label.generation > newest.generation ? label : newest;
      } catch (CorruptDataException corruption) {
        if (offset > 0 && newest == null) {
          throw corruption;
        }
      }
    }
    return newest;
  }

  /** Creates or replaces the label file atomically. */
  public void replaceFile(Path directory) throws IOException {
    byte[] slot = Arrays.copyOf(FORMAT.encode(this), SLOT_BYTES);
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        ByteBuffer.allocate(2 * SLOT_BYTES).put(slot).put(slot).array());
  }

  /** Stores and returns the next generation. Throws unless {@code directory} still has this one. */
  public DiskLabel writeSuccessor(Path directory) throws IOException {
    if (!equals(readFrom(directory))) {
      throw new IOException("The label of directory=" + directory + " is gone or has changed");
    }
    DiskLabel next = new DiskLabel(nodeId, diskId, generation + 1);
    try (FileChannel file =
        FileChannel.open(directory.resolve(FILE_NAME), StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(
          file, ByteBuffer.wrap(FORMAT.encode(next)), next.generation % 2 * SLOT_BYTES);
      file.force(false);
    }
    return next;
  }
}
