package dev.tessera.blob;

import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one node ID on its disks (docs/formats.md). Its methods may block. */
record DiskLayout(DiskSettings settings, int nodeId) {
  private static final RecordFormat<DiskTable.Stored> TABLE_FORMAT =
      new RecordFormat<>(1, Codec.of(DiskTable.Stored.class));
  private static final Pattern STORE_NAME = Pattern.compile("blobs(?:-([0-9a-f]{1,16}))?");
  private static final Logger LOG = LoggerFactory.getLogger(DiskLayout.class);

  /** Returns the parent of all data of this node ID in {@code directory}. */
  Path getNodeData(Path directory) {
    return directory.resolve("node-" + nodeId);
  }

  /** The name has the disk's ID, so no open store can write to a disk that replaces its own. */
  Path getStore(Path directory, long diskId) {
    return getNodeData(directory)
        .resolve(diskId == DiskTable.FIRST_DISK_ID ? "blobs" : "blobs-" + Long.toHexString(diskId));
  }

  Path getIndex(Path directory, long diskId) {
    boolean isSeparate = settings.separatesIndexes() || diskId == DiskTable.FIRST_DISK_ID;
    return getStore(isSeparate ? settings.nodeDirectory() : directory, diskId).resolve("index");
  }

  /** Deletes an index that another setting has left, and the current one if it {@code isStale}. */
  void prepareIndex(Path directory, long diskId, boolean isStale) throws IOException {
    for (Path parent : List.of(directory, settings.nodeDirectory())) {
      Path index = getStore(parent, diskId).resolve("index");
      if (isStale || !index.equals(getIndex(directory, diskId))) {
        DurableFiles.deleteDirectory(index);
      }
    }
    DurableFiles.createDirectories(getIndex(directory, diskId).resolveSibling(".").normalize());
  }

  boolean hasFirstStore(Path directory) {
    return Files.isDirectory(getStore(directory, DiskTable.FIRST_DISK_ID).resolve("segments"));
  }

  /**
   * Returns the label of {@code directory}, unless it names an ID that this node has given up. A
   * store of this node without an intact label has generation 0, and so counts as an old copy.
   */
  @Nullable DiskLabel readLabel(Path directory) throws IOException {
    DiskLabel label;
    try {
      label = DiskLabel.readFrom(directory);
    } catch (CorruptDataException corruption) {
      return findUnlabeledStore(directory).orElseThrow(() -> corruption);
    }
    if (label == null) {
      return hasFirstStore(directory) ? null : findUnlabeledStore(directory).orElse(null);
    }
    return label.nodeId() != nodeId && isOwnData("node-" + label.nodeId()) ? null : label;
  }

  private Optional<DiskLabel> findUnlabeledStore(Path directory) throws IOException {
    if (Files.notExists(getNodeData(directory))) {
      return Optional.empty();
    }
    return DurableFiles.listDirectory(getNodeData(directory)).stream()
        .filter(store -> Files.isDirectory(store.resolve("segments")))
        .map(store -> STORE_NAME.matcher(store.getFileName().toString()))
        .filter(Matcher::matches)
        .map(name ->
            new DiskLabel(
                nodeId,
                name.group(1) == null
                    ? DiskTable.FIRST_DISK_ID
                    : Long.parseUnsignedLong(name.group(1), 16),
                0))
        .findFirst();
  }

  private boolean isOwnData(String name) {
    return Files.isDirectory(settings.nodeDirectory().resolve(name));
  }

  /** Returns why a directory without a label must not become a new disk, or null. */
  @Nullable String findFormatObstacle(Path directory) throws IOException {
    boolean hasFormerLabel = Files.exists(directory.resolve(DiskLabel.FILE_NAME));
    for (Path entry : DurableFiles.listDirectory(directory)) {
      String name = entry.getFileName().toString();
      if (!hasFormerLabel && (name.equals("identity") || name.matches("node-\\d+"))) {
        return "it has no disk label, but the data of a node ("
            + name
            + "). Mount the right disk, or empty it";
      }
    }
    return null;
  }

  static long readDevice(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:dev");
  }

  private Path getTableFile() {
    return getNodeData(settings.nodeDirectory()).resolve("disks").resolve("table");
  }

  /** Returns whether the node has ever had more than its single data directory. */
  boolean hasTable() {
    return Files.exists(getNodeData(settings.nodeDirectory()).resolve("disks"));
  }

  DiskTable readTable() throws IOException {
    if (hasTable()) {
      try {
        return new DiskTable(
            TABLE_FORMAT.decode(CheckedReads.readFile(getTableFile()), getTableFile()));
      } catch (CorruptDataException | NoSuchFileException failure) {
        LOG.error("Rebuilding the table of disks, so every volume rejoins: {}", failure.toString());
        return DiskTable.createEmpty(DiskTable.Mode.REBUILT);
      }
    }
    Path nodeDirectory = settings.nodeDirectory();
    if (!settings.isSingleDirectory()
        && Files.notExists(getStore(nodeDirectory, DiskTable.FIRST_DISK_ID))) {
      return DiskTable.createEmpty(DiskTable.Mode.MULTIPLE);
    }
    Path first =
        settings.isSingleDirectory() || hasFirstStore(nodeDirectory)
            ? nodeDirectory
            : settings.dataDirectories().getFirst();
    DiskTable table = DiskTable.createEmpty(DiskTable.Mode.SINGLE);
    table.putDisk(
        new DiskTable.Entry(
            DiskTable.FIRST_DISK_ID, first.toString(), 0, DiskTable.Status.ACTIVE, false));
    return table;
  }

  /** The first table appears together with its directory, whose presence shows a later loss. */
  void writeTable(DiskTable table) throws IOException {
    byte[] content = TABLE_FORMAT.encode(table.toStored());
    if (hasTable()) {
      DurableFiles.replaceFile(getTableFile(), content);
      return;
    }
    Path temporary = getNodeData(settings.nodeDirectory()).resolve("disks.tmp");
    DurableFiles.createDirectories(temporary);
    DurableFiles.replaceFile(temporary.resolve("table"), content);
    DurableFiles.renamePath(temporary, temporary.resolveSibling("disks"));
  }

  /** Deletes what the node's directory has of a disk that is closed and forgotten. */
  void deleteIndex(long diskId) throws IOException {
    Path store = getStore(settings.nodeDirectory(), diskId);
    DurableFiles.deleteDirectory(
        Files.exists(store.resolve("segments")) ? store.resolve("index") : store);
  }

  /** Deletes the closed store of a drained disk, and then its label. */
  void deleteStore(Path directory, long diskId) throws IOException {
    if (directory.equals(settings.nodeDirectory())) {
      DurableFiles.deleteDirectory(getStore(directory, diskId));
      return;
    }
    DiskLabel label = DiskLabel.readFrom(directory);
    if (label != null && label.nodeId() == nodeId && label.diskId() == diskId) {
      DurableFiles.deleteDirectory(getStore(directory, diskId));
      // Anything else there is left from a move of the metadata, and is the operator's to delete.
      var _ = getNodeData(directory).toFile().delete();
      Files.delete(directory.resolve(DiskLabel.FILE_NAME));
      DurableFiles.syncPath(directory);
    }
  }
}
