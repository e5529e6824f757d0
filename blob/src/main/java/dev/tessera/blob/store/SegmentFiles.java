package dev.tessera.blob.store;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.WriteStalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of segment files. Every access to them passes through this class. */
public class SegmentFiles {
  private static final String SUFFIX = ".segment";
  private static final String SPARE_SUFFIX = ".spare";
  private static final OpenOption DIRECT = loadDirectOption();
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  private final Path directory;
  private final FileStore fileSystem;
  private final boolean usesDirectIo;
  private final WriteStalls stalls = new WriteStalls();

  public SegmentFiles(Path directory) throws IOException {
    this(directory, readBlockSize(directory));
  }

  /** The JDK rejects direct I/O that is not aligned to the file system's {@code blockSize}. */
  SegmentFiles(Path directory, long blockSize) throws IOException {
    this.directory = directory.toAbsolutePath();
    fileSystem = Files.getFileStore(directory);
    usesDirectIo = SegmentFormat.ALIGNMENT % blockSize == 0;
    if (!usesDirectIo) {
      LOG.info(
          "Segments use the page cache, because blockSize={} of directory={} does not divide {}",
          blockSize,
          directory,
          SegmentFormat.ALIGNMENT);
    }
  }

  private static long readBlockSize(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    return Files.getFileStore(directory).getBlockSize();
  }

  private FileChannel openDirect(Path path, StandardOpenOption mode) throws IOException {
    return usesDirectIo ? FileChannel.open(path, mode, DIRECT) : FileChannel.open(path, mode);
  }

  /** Returns the durations of the logs' commits. */
  WriteStalls getStalls() {
    return stalls;
  }

  public Path getPath(int segmentId) {
    return getPath(segmentId, SUFFIX);
  }

  private Path getPath(int segmentId, String suffix) {
    String digits = Integer.toString(segmentId);
    return directory.resolve("0".repeat(10 - digits.length()) + digits + suffix);
  }

  /** Returns the length of a segment's file, or 0 if it is missing or inaccessible. */
  long readLength(int segmentId) {
    return getPath(segmentId).toFile().length();
  }

  List<Integer> listSegmentIds() throws IOException {
    return listIds(SUFFIX);
  }

  /** Returns the former segment IDs of the {@link SpareFiles}. */
  List<Integer> listSpareIds() throws IOException {
    return listIds(SPARE_SUFFIX);
  }

  private List<Integer> listIds(String suffix) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches("\\d{10}\\" + suffix))
        .map(name -> Integer.valueOf(name.replace(suffix, "")))
        .toList();
  }

  /** Creates a segment durably, and opens it for writes that bypass the page cache. */
  FileChannel createSegment(int segmentId) throws IOException {
    DurableFiles.createFile(getPath(segmentId));
    return openDirect(getPath(segmentId), StandardOpenOption.WRITE);
  }

  /** Like {@link #createSegment}, but with the spare file of {@code formerSegmentId}. */
  FileChannel reuseSpare(int formerSegmentId, int segmentId) throws IOException {
    return renameAndOpen(getPath(formerSegmentId, SPARE_SUFFIX), getPath(segmentId));
  }

  /** Opens a sealed segment for a {@link SegmentPatch}. */
  FileChannel openForPatch(int segmentId) throws IOException {
    return openDirect(getPath(segmentId), StandardOpenOption.WRITE);
  }

  /** Returns the file that holds the {@link SegmentPatch} in progress. */
  Path getPatchPath() {
    return directory.resolve("patch");
  }

  /** Writes the bytes of {@code data}, which are aligned in memory and in the file. */
  protected void writeBlocks(FileChannel segment, ByteBuffer data, int offset) throws IOException {
    DurableFiles.writeFully(segment, data, offset);
  }

  protected void syncBlocks(FileChannel segment) throws IOException {
    segment.force(false);
  }

  /** Opens a segment for reads through the page cache. */
  protected FileChannel openCached(int segmentId) throws IOException {
    return FileChannel.open(getPath(segmentId));
  }

  /** Opens a segment for aligned reads that neither use nor fill the page cache. */
  FileChannel openUncached(int segmentId) throws IOException {
    return openDirect(getPath(segmentId), StandardOpenOption.READ);
  }

  /** Returns a buffer of at least {@code capacity} bytes that suits uncached reads and writes. */
  static ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocateDirect(SegmentFormat.alignUp(capacity) + SegmentFormat.ALIGNMENT)
        .alignedSlice(SegmentFormat.ALIGNMENT);
  }

  /** Deletes a segment durably, so that recovery never replays one that the index has forgotten. */
  void deleteSegment(int segmentId) throws IOException {
    Files.deleteIfExists(getPath(segmentId));
    // An interrupted createSpare leaves this file, which no segment may reuse.
    Files.deleteIfExists(getPath(segmentId, SPARE_SUFFIX));
    DurableFiles.syncPath(directory);
  }

  /** Like {@link #deleteSegment}, but keeps the file as a spare and opens it for writes. */
  FileChannel createSpare(int segmentId) throws IOException {
    return renameAndOpen(getPath(segmentId), getPath(segmentId, SPARE_SUFFIX));
  }

  private FileChannel renameAndOpen(Path source, Path target) throws IOException {
    DurableFiles.renamePath(source, target);
    return openDirect(target, StandardOpenOption.WRITE);
  }

  void deleteSpare(int formerSegmentId) throws IOException {
    Files.delete(getPath(formerSegmentId, SPARE_SUFFIX));
  }

  protected long getUsableBytes() throws IOException {
    return fileSystem.getUsableSpace();
  }

  protected long getTotalBytes() throws IOException {
    return fileSystem.getTotalSpace();
  }

  /** Returns O_DIRECT. Naming its class in the source is a warning that javac cannot suppress. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("The runtime lacks module=jdk.unsupported", failure);
    }
  }
}
