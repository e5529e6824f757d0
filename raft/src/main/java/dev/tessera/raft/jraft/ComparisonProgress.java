package dev.tessera.raft.jraft;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far the comparison of replicas has come according to the log, so that any replica can
 * continue it as the leader, also after a restart. Losing the file only repeats work. Thread-safe.
 */
final class ComparisonProgress {
  /**
   * The content of the file.
   *
   * @param cursor null between two passes, and once a pass has found a difference
   * @param equalMillis the wall clock time of the last result if it found all stores equal, or 0
   */
  record State(@Nullable ComparisonCursor cursor, long equalMillis) {
    static final State INITIAL = new State(null, 0);
  }

  private static final RecordFormat<State> FORMAT = new RecordFormat<>(1, Codec.of(State.class));
  private static final long SAVE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Logger LOG = LoggerFactory.getLogger(ComparisonProgress.class);

  private final Path file;
  private final BooleanSupplier allowsFile;
  private volatile State state = State.INITIAL;
  private State savedState;
  private long nextSaveNanos = System.nanoTime();

  ComparisonProgress(Path file, BooleanSupplier allowsFile) {
    this.file = file;
    this.allowsFile = allowsFile;
    try {
      if (Files.exists(file)) {
        state = FORMAT.decode(Files.readAllBytes(file), file);
      }
    } catch (IOException failure) {
      LOG.warn("Ignoring file={}: {}", file, failure.getMessage());
    }
    savedState = state;
  }

  State getState() {
    return state;
  }

  /** Does not block. Call it from one thread. */
  void setState(State newState) {
    state = newState;
  }

  /**
   * Writes the file, unless only the cursor's position has changed and the last write is recent.
   */
  synchronized void saveState() {
    State current = state;
    boolean isRecent =
        current.cursor() != null
            && savedState.cursor() != null
            && System.nanoTime() - nextSaveNanos < 0;
    if (isRecent || current.equals(savedState) || !allowsFile.getAsBoolean()) {
      return;
    }
    nextSaveNanos = System.nanoTime() + SAVE_PERIOD_NANOS;
    try {
      DurableFiles.replaceFile(file, FORMAT.encode(current));
      savedState = current;
    } catch (IOException failure) {
      LOG.warn("Cannot write file={}: {}", file, failure.getMessage());
    }
  }
}
