package dev.tessera.cli.support;

import static java.util.Objects.requireNonNull;

import dev.tessera.raft.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} durably with mode 700. An existing one keeps its mode. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      DurableFiles.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Creates or replaces {@code file} atomically and durably, with mode 600. */
  public static void replaceFile(Path file, String content) throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    // A temporary file is created with mode 600.
    Path temporaryFile = Files.createTempFile(directory, ".tessera", ".tmp");
    Files.writeString(temporaryFile, content);
    DurableFiles.syncPath(temporaryFile);
    DurableFiles.renamePath(temporaryFile, file.toAbsolutePath());
  }
}
