package dev.tessera.blob;

import dev.tessera.blob.store.SegmentFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Where a storage node keeps its blobs. All paths are absolute and normalized.
 *
 * @param nodeDirectory the directory with the node's identity, whose failure is that of the node
 * @param dataDirectories one for each disk. {@code nodeDirectory} may be among them
 * @param separatesIndexes whether the indexes of all disks are in {@code nodeDirectory}
 * @param allowsSharedFileSystem whether a new disk may lack a file system of its own
 * @param timeoutMillis how long an offline disk keeps its volumes
 */
public record DiskSettings(
    Path nodeDirectory,
    List<Path> dataDirectories,
    boolean separatesIndexes,
    boolean allowsSharedFileSystem,
    long timeoutMillis,
    SegmentFilesFactory segmentFilesFactory) {
  /** Opens the directory of a disk's segments. */
  public interface SegmentFilesFactory {
    SegmentFiles openDirectory(Path directory) throws IOException;
  }

  boolean isSingleDirectory() {
    return dataDirectories.equals(List.of(nodeDirectory));
  }
}
