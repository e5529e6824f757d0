package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.DiskSettings;
import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.blob.store.SegmentFiles;
import dev.tessera.command.CommandException;
import dev.tessera.command.config.Converters;
import dev.tessera.command.config.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The directories of a storage node. */
final class DiskOptions {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final long SEARCH_TIMEOUT_SECONDS = 10;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Directory of this node's data. For several disks, repeat it or separate their directories with commas.")
  @Nullable List<Path> dataDirectories;

  @Option(
      names = "--metadata-dir",
      paramLabel = "DIR",
      description =
          "Directory of the node's identity, metadata and blob indexes. Default: the first data-dir, with each index on its own disk.")
  @Nullable Path metadataDirectory;

  @Option(
      names = "--disk-timeout",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "Time after which the volumes of an offline disk are copied to other disks. Default: 2m.")
  Duration timeout = DEFAULT_TIMEOUT;

  @Option(
      names = "--shared-file-system",
      description =
          "Accept a new disk that has no file system of its own. For tests only: a missing mount looks the same (journal/many-disks.md).")
  boolean allowsSharedFileSystem;

  void validateOptions(CommandSpec spec) {
    Settings.requireValue(spec, "data-dir", dataDirectories);
    List<Path> directories = listDirectories();
    for (Path directory : directories) {
      if (directories.stream().filter(other -> other.startsWith(directory)).count() > 1) {
        throw new ParameterException(
            spec.commandLine(), "data-dir has " + directory + " twice, or a directory inside it");
      }
    }
    if (directories.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "data-dir names no directory");
    }
  }

  /** An existing directory keeps the commas in its name. */
  private List<Path> listDirectories() {
    return requireNonNull(dataDirectories).stream()
        .flatMap(value ->
            !value.toString().contains(",") || Files.isDirectory(value)
                ? Stream.of(value)
                : Arrays.stream(value.toString().split(",", -1))
                    .map(String::strip)
                    .filter(name -> !name.isEmpty())
                    .map(Path::of))
        .map(DiskOptions::normalizePath)
        .toList();
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }

  /**
   * Finds the node's own directory, and refuses to start a new node beside the disks of another.
   */
  DiskSettings createSettings() {
    List<Path> directories = listDirectories();
    Path nodeDirectory =
        metadataDirectory != null ? normalizePath(metadataDirectory) : directories.getFirst();
    if (Files.notExists(nodeDirectory.resolve("identity"))) {
      Path other = findFile(directories, "identity");
      Path labeled = findFile(directories, DiskLabel.FILE_NAME);
      if (other != null && metadataDirectory == null) {
        nodeDirectory = other;
      } else if (other != null) {
        throw new CommandException(
            "metadata-dir=%s has no node, but %s has. Mount its disk, or move the node's metadata there as docs/disks.md describes."
                .formatted(nodeDirectory, other));
      } else if (labeled != null) {
        throw new CommandException(
            "%s has no node, but %s is a disk of one. Mount the disk of the former. If that is lost, empty every data-dir to start a new node."
                .formatted(nodeDirectory, labeled));
      }
    }
    return new DiskSettings(
        nodeDirectory,
        directories,
        metadataDirectory != null,
        allowsSharedFileSystem,
        timeout.toMillis(),
        SegmentFiles::new);
  }

  /** Returns the first of {@code directories} with the file {@code name}, skipping hung ones. */
  private static @Nullable Path findFile(List<Path> directories, String name) {
    List<CompletableFuture<Boolean>> searches =
        directories.stream()
            .map(directory ->
                CompletableFuture.supplyAsync(
                        () -> Files.exists(directory.resolve(name)),
                        task -> Thread.ofPlatform().daemon().start(task))
                    .completeOnTimeout(false, SEARCH_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .toList();
    return IntStream.range(0, directories.size())
        .filter(index -> searches.get(index).join())
        .mapToObj(directories::get)
        .findFirst()
        .orElse(null);
  }
}
