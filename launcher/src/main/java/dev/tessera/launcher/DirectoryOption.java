package dev.tessera.launcher;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a local cluster. */
final class DirectoryOption {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory of the cluster's data, logs and credentials.")
  Path path = ClusterDirectory.DEFAULT_PATH;

  ClusterDirectory getDirectory() throws IOException {
    return new ClusterDirectory(path);
  }
}
