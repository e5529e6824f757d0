package dev.tessera.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** File operations that are durable when they return. */
public final class DurableFiles {
  /** Keeps the disk's queue short, so that small commits do not wait behind large transfers. */
  public static final int MAX_BULK_TRANSFER_BYTES = 1 << 20;

  private DurableFiles() {}

  /** Calls fsync on a file or directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Creates an empty file, which must not exist. */
  public static void createFile(Path file) throws IOException {
    Files.createFile(file);
    syncPath(getParent(file));
  }

  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(getParent(directory));
    }
  }

  /**
   * Creates or replaces {@code file} atomically. The temporary file has a fixed name, so the next
   * call removes one that a crash has left.
   */
  public static void replaceFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporary = getTemporaryPath(file);
    Files.deleteIfExists(temporary);
    try (FileChannel channel = FileChannel.open(temporary, Set.of(CREATE_NEW, WRITE), attributes)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(false);
    }
    renamePath(temporary, file);
  }

  /** Deletes {@code file} and the temporary file of {@link #replaceFile}, if they exist. */
  public static void deleteFile(Path file) throws IOException {
    boolean hadTemporary = Files.deleteIfExists(getTemporaryPath(file));
    if (Files.deleteIfExists(file) || hadTemporary) {
      syncPath(getParent(file));
    }
  }

  private static Path getTemporaryPath(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Renames a file or directory within its parent directory. */
  public static void renamePath(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Deletes {@code directory} and its contents, if it exists. This is not atomic. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      FileUtils.deleteDirectory(directory.toFile());
      syncPath(getParent(directory));
    }
  }

  /** Writes all of {@code content} at {@code offset}, without fsync. */
  public static void writeFully(FileChannel channel, ByteBuffer content, long offset)
      throws IOException {
    long position = offset;
    while (content.hasRemaining()) {
      position += channel.write(content, position);
    }
  }

  /**
   * Fills the remaining bytes of {@code output}, or throws {@link EOFException} if the file ends
   * before.
   */
  public static void readFully(FileChannel channel, ByteBuffer output, long offset)
      throws IOException {
    long position = offset;
    while (output.hasRemaining()) {
      int count =
          channel.read(
              output.slice(
                  output.position(), Math.min(MAX_BULK_TRANSFER_BYTES, output.remaining())),
              position);
      if (count < 0) {
        throw new EOFException("The file ends at offset=" + position);
      }
      position += count;
      output.position(output.position() + count);
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
