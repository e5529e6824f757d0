package dev.tessera.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The data that a node has kept under its earlier IDs, which only an operator deletes. */
public final class FormerDirectories {
  private FormerDirectories() {}

  /** Returns those beside {@code directory}, which has the data of the current ID. */
  public static List<Path> listBeside(Path directory) throws IOException {
    Path current = directory.toAbsolutePath().normalize();
    return DurableFiles.listDirectory(requireNonNull(current.getParent())).stream()
        .filter(path ->
            String.valueOf(path.getFileName()).matches("node-\\d+") && !path.equals(current))
        .toList();
  }
}
