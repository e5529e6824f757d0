package dev.tessera.node;

import dev.tessera.coordinator.RecordFile;
import dev.tessera.coordinator.client.LostHistoryRecorder;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.StateDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node's two copies of the coordinators' state, and its {@link CommitMark}. */
record StateFiles(
    LostHistoryRecorder published,
    RecordFile<StateDelta> recovery,
    RecordFile<CommitMark> mark,
    StateCopyEraser eraser) {
  private static final Logger LOG = LoggerFactory.getLogger(StateFiles.class);

  /**
   * Sets both copies in {@code directory} aside if any file is corrupt, so that the node fetches
   * the state again. The rest may be older, and must not count toward a new leader's storage
   * quorum.
   */
  static StateFiles open(Path directory) throws IOException {
    Path published = directory.resolve("cluster-state");
    Path recovery = directory.resolve("cluster-state-recovery");
    Path mark = directory.resolve("cluster-state-mark");
    // The corrupt file goes last, so that the start after a crash finds it again.
    if (isCorrupt(mark, CommitMark.class)) {
      setFilesAside(List.of(published, recovery, mark));
    } else if (isCorrupt(published, StateDelta.class)) {
      setFilesAside(List.of(recovery, published));
    } else if (isCorrupt(recovery, StateDelta.class)) {
      setFilesAside(List.of(published, recovery));
    }
    StateCopyEraser eraser = new StateCopyEraser(published, recovery);
    return new StateFiles(
        new LostHistoryRecorder(
            eraser, new RecordFile<>(directory.resolve("cluster-state-lost"), LostHistory.class)),
        new RecordFile<>(recovery, StateDelta.class),
        new RecordFile<>(mark, CommitMark.class),
        eraser);
  }

  private static boolean isCorrupt(Path file, Class<?> type) {
    try {
      new RecordFile<>(file, type).read();
      return false;
    } catch (UncheckedIOException failure) {
      // The JDK has no exception class for EIO.
      if (!(failure.getCause() instanceof CorruptDataException)
          && !String.valueOf(failure.getMessage()).endsWith("Input/output error")) {
        throw failure;
      }
      LOG.warn("Fetching the cluster state again: {}", failure.getMessage());
      return true;
    }
  }

  private static void setFilesAside(List<Path> files) throws IOException {
    for (Path file : files) {
      if (Files.exists(file)) {
        DurableFiles.renamePath(file, file.resolveSibling(file.getFileName() + ".discarded"));
      }
    }
  }
}
