package dev.tessera.protocol.cluster;

import static java.util.Objects.requireNonNull;

import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * A file that holds one record, and that a crash leaves with either its old or its new content.
 * Layout: format version, CRC32C of the record, record. Only its owner can read it. Methods block.
 */
public final class RecordFile<T> {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  private final Path path;
  private final Codec<T> codec;

  public RecordFile(Path path, Class<T> type) {
    this.path = path.toAbsolutePath();
    this.codec = Codec.of(type);
  }

  /** Returns the record, or nothing if the file does not exist. */
  public Optional<T> read() {
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    try {
      byte[] content = Files.readAllBytes(path);
      ByteBuffer header = ByteBuffer.wrap(content);
      if (content.length < HEADER_LENGTH || header.getInt() != FORMAT_VERSION) {
        throw new IOException("Expected a header with formatVersion=" + FORMAT_VERSION);
      }
      byte[] body = Arrays.copyOfRange(content, HEADER_LENGTH, content.length);
      if (header.getInt() != computeChecksum(body)) {
        throw new IOException("The checksum does not match");
      }
      return Optional.of(codec.decode(body));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read file=" + path + ": " + e.getMessage(), e);
    }
  }

  /** Replaces the record durably. */
  public void write(T value) {
    byte[] body = codec.encode(value);
    ByteBuffer content = ByteBuffer.allocate(HEADER_LENGTH + body.length);
    content.putInt(FORMAT_VERSION).putInt(computeChecksum(body)).put(body).flip();
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      try (FileChannel file =
          FileChannel.open(
              temporary,
              Set.of(
                  StandardOpenOption.CREATE,
                  StandardOpenOption.TRUNCATE_EXISTING,
                  StandardOpenOption.WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
        while (content.hasRemaining()) {
          file.write(content);
        }
        file.force(true);
      }
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(requireNonNull(path.getParent()))) {
        directory.force(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write file=" + path + ": " + e.getMessage(), e);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
