package dev.tessera.coordinator;

import dev.tessera.coordinator.client.RecordStore;
import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/** A {@link RecordStore} in one checksummed file, with mode 600 because it may hold secrets. */
public final class RecordFile<T> implements RecordStore<T> {
  private static final int FORMAT_VERSION = 1;

  private final Path path;
  private final RecordFormat<T> format;

  public RecordFile(Path path, Class<T> type) {
    this.path = path;
    this.format = new RecordFormat<>(FORMAT_VERSION, Codec.of(type));
  }

  @Override
  public Optional<T> read() {
    try {
      return Files.notExists(path)
          ? Optional.empty()
          : Optional.of(format.decode(CheckedReads.readFile(path), path));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read file=" + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void write(T value) {
    try {
      DurableFiles.replaceFile(
          path,
          format.encode(value),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write file=" + path + ": " + e.getMessage(), e);
    }
  }
}
