package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import dev.tessera.coordinator.RecordFile;
import dev.tessera.coordinator.client.RecordStore;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wraps a storage node's published copy of the state, and deletes the older copies beside it once
 * the coordinators have removed names. All copies are written on one thread.
 */
final class StateCopyEraser implements RecordStore<StateDelta> {
  private static final Logger LOG = LoggerFactory.getLogger(StateCopyEraser.class);

  private final RecordFile<StateDelta> published;
  private final Path recoveryFile;
  private volatile long erasedBeforeMillis;
  private volatile long initialClusterMillis;
  private volatile boolean hasWritten;

  StateCopyEraser(Path publishedFile, Path recoveryFile) {
    published = new RecordFile<>(publishedFile, StateDelta.class);
    this.recoveryFile = recoveryFile;
  }

  ErasureReport getReport() {
    return ErasureReport.ofMetadata(erasedBeforeMillis, "cluster-state");
  }

  /** Returns the cluster's erased time in the copy from before the start, or 0. */
  long getInitialClusterMillis() {
    return initialClusterMillis;
  }

  @Override
  public Optional<StateDelta> read() {
    Optional<StateDelta> snapshot = published.read();
    if (!hasWritten) {
      initialClusterMillis =
          snapshot.map(copy -> findErasure(copy).erasedBeforeMillis()).orElse(0L);
    }
    snapshot.ifPresent(this::deleteOlderCopies);
    return snapshot;
  }

  @Override
  public void write(StateDelta snapshot) {
    hasWritten = true;
    published.write(snapshot);
    deleteOlderCopies(snapshot);
  }

  private static ErasureState findErasure(StateDelta snapshot) {
    return snapshot.changes().stream()
        .flatMap(change ->
            change instanceof StateChange.PutErasure put
                ? Stream.of(put.erasure())
                : Stream.empty())
        .findFirst()
        .orElse(ErasureState.INITIAL);
  }

  private void deleteOlderCopies(StateDelta snapshot) {
    long cleanedMillis = findErasure(snapshot).cleanedBeforeMillis();
    if (cleanedMillis == erasedBeforeMillis) {
      return;
    }
    try {
      // A new leader reads the newer of both copies.
      if (new RecordFile<>(recoveryFile, StateDelta.class)
          .read().stream().allMatch(copy -> copy.version() < snapshot.version())) {
        DurableFiles.deleteFile(recoveryFile);
      }
      for (Path file : DurableFiles.listDirectory(requireNonNull(recoveryFile.getParent()))) {
        if (String.valueOf(file.getFileName()).matches("cluster-state.*\\.(discarded|tmp)")) {
          DurableFiles.deleteFile(file);
        }
      }
      erasedBeforeMillis = cleanedMillis;
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("Cannot delete the older copies of the cluster state: {}", failure.getMessage());
    }
  }
}
