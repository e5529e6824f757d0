package dev.tessera.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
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
    DurableFiles.replaceFile(
        file,
        content.getBytes(UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Replaces an existing file, and keeps its owner and mode: the operator is usually root, and the
   * nodes are not.
   */
  public static void replaceContent(Path file, String content) throws IOException {
    Path target = file.toRealPath();
    PosixFileAttributes previous = Files.readAttributes(target, PosixFileAttributes.class);
    replaceFile(target, content);
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    view.setOwner(previous.owner());
    view.setGroup(previous.group());
    view.setPermissions(previous.permissions());
  }
}
