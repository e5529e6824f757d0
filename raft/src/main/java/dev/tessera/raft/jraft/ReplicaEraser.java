package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.RecordFormat;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from a replica's files what its rows no longer hold (docs/erasure.md). Once {@link
 * StateMachine#getCleanedBeforeMillis} has risen, it rewrites the tables, and then requests
 * snapshots until every earlier snapshot, log segment and manifest is deleted. One thread runs the
 * steps; the other methods are thread-safe.
 */
final class ReplicaEraser {
  /**
   * The content of the file. Losing it only repeats work.
   *
   * @param targetMillis the {@code erasedBeforeMillis} after the running pass, or 0 without one
   * @param nextKey where the pass continues to rewrite tables, or null once it has finished that
   */
  record Progress(long erasedBeforeMillis, long targetMillis, byte @Nullable [] nextKey) {
    static final Progress UNKNOWN = new Progress(0, 0, null);
  }

  /** Bounds what a restart repeats, and the space that the last snapshot's tables take twice. */
  private static final long SLICE_BYTES = 256 << 20;

  private static final RecordFormat<Progress> FORMAT =
      new RecordFormat<>(1, Codec.of(Progress.class));
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaEraser.class);

  private final ReplicaDisk disk;
  private final SegmentLog log;
  private final RocksDbStore store;
  private final StateMachine<?> stateMachine;
  private final Path file;
  private volatile Progress progress = Progress.UNKNOWN;
  private volatile long limitMillis;
  private volatile long remainingBytes;
  private volatile boolean isSnapshotRequested;

  /** The pass that this process has prepared, until it ends or is canceled. Guarded by this. */
  private @Nullable Pass pass;

  /** What a pass waits for. Confined to the thread of the steps. */
  private static final class Pass {
    long sequence;
    long purgedIndex;
    @Nullable List<Path> replacedFiles;
  }

  ReplicaEraser(
      ReplicaDisk disk, SegmentLog log, RocksDbStore store, StateMachine<?> stateMachine) {
    this.disk = disk;
    this.log = log;
    this.store = store;
    this.stateMachine = stateMachine;
    file = disk.getStoreDirectory().resolveSibling("erasure");
    try {
      if (Files.exists(file)) {
        progress = FORMAT.decode(Files.readAllBytes(file), file);
      }
    } catch (IOException failure) {
      LOG.warn("Ignoring file={}: {}", file, failure.getMessage());
    }
    boolean isEmpty = log.getLastIndex() == 0 && store.getAppliedIndex() == 0;
    limitMillis = isEmpty ? Long.MAX_VALUE : progress.erasedBeforeMillis;
  }

  /**
   * Returns {@link #getErasedBeforeMillis} for the files that this replica had when it was opened
   * or last erased. The senders of later rows and snapshots report the time of those.
   */
  long getLimitMillis() {
    return limitMillis;
  }

  /** Returns the time before which no file holds anything that was removed, or 0. */
  long getErasedBeforeMillis() {
    return progress.erasedBeforeMillis;
  }

  /** Returns the size of the tables that the running pass has yet to rewrite. */
  long getRemainingBytes() {
    return remainingBytes;
  }

  /** Returns whether the replica should take a snapshot, and clears that request. */
  boolean takeSnapshotRequest() {
    boolean isRequested = isSnapshotRequested;
    isSnapshotRequested = false;
    return isRequested;
  }

  /** Follows an entry that has lowered the state machine's time, because older rows will arrive. */
  void followLoweredTime() throws IOException {
    lowerProgress(stateMachine.getCleanedBeforeMillis());
  }

  /** Precedes the arrival of another replica's files. */
  void resetProgress() throws IOException {
    lowerProgress(0);
  }

  private synchronized void lowerProgress(long maxMillis) throws IOException {
    pass = null;
    if (Math.max(progress.erasedBeforeMillis, progress.targetMillis) > maxMillis) {
      // A deletion needs no free space.
      progress = new Progress(Math.min(progress.erasedBeforeMillis, maxMillis), 0, null);
      DurableFiles.deleteFile(file);
    }
  }

  /** Does a bounded part of the work that is due. Returns whether that completed a pass. Blocks. */
  boolean runStep(boolean isDiskFull) throws IOException {
    Pass current = findOrStartPass();
    if (current == null) {
      return false;
    }
    if (isDiskFull) {
      throw new IOException("The disk has no room to rewrite the replica's files");
    }
    if (current.sequence == 0) {
      log.retireSegments();
      current.sequence = store.preparePurge();
    }
    Progress started = progress;
    if (started.nextKey != null) {
      if (store.canPurge(current.sequence)) {
        remainingBytes = store.countBytesFrom(started.nextKey);
        byte[] nextKey = store.purgeSlice(started.nextKey, SLICE_BYTES);
        remainingBytes = nextKey == null ? 0 : store.countBytesFrom(nextKey);
        saveProgress(
            current, new Progress(started.erasedBeforeMillis, started.targetMillis, nextKey));
        isSnapshotRequested = true;
      }
      return false;
    }
    if (hasEarlierFiles(current)) {
      isSnapshotRequested = true;
      return false;
    }
    DurableFiles.syncPath(disk.getStoreDirectory());
    DurableFiles.syncPath(disk.getSnapshotDirectory());
    boolean isSaved = saveProgress(current, new Progress(started.targetMillis, 0, null));
    if (isSaved) {
      limitMillis = started.targetMillis;
    }
    return isSaved;
  }

  private synchronized @Nullable Pass findOrStartPass() {
    if (progress.targetMillis == 0) {
      long cleanedMillis = stateMachine.getCleanedBeforeMillis();
      if (cleanedMillis <= progress.erasedBeforeMillis) {
        pass = null;
        return null;
      }
      // The file gets it after the first slice, and so after the flush of that time's entry.
      progress = new Progress(progress.erasedBeforeMillis, cleanedMillis, new byte[] {0});
      pass = null;
    }
    if (pass == null) {
      pass = new Pass();
    }
    return pass;
  }

  private boolean hasEarlierFiles(Pass current) throws IOException {
    if (current.replacedFiles == null) {
      current.replacedFiles = store.listReplacedFiles();
      current.purgedIndex = store.getAppliedIndex();
    }
    current.replacedFiles = store.retainReplacedFiles(current.replacedFiles);
    return !current.replacedFiles.isEmpty()
        || log.hasRetiredSegments()
        || disk.hasCorruptCopy()
        || DurableFiles.listDirectory(disk.getSnapshotDirectory()).stream()
            .anyMatch(snapshot -> parseSnapshotIndex(snapshot) <= current.purgedIndex);
  }

  /** Returns 0 for the directory of a snapshot that is being saved or downloaded. */
  private static long parseSnapshotIndex(Path directory) {
    String name = String.valueOf(directory.getFileName());
    return name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX)
        ? Long.parseLong(name.substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()))
        : 0;
  }

  /** Returns false, and saves nothing, if {@code current} has been canceled. */
  private synchronized boolean saveProgress(Pass current, Progress next) throws IOException {
    if (current.equals(pass)) {
      DurableFiles.replaceFile(file, FORMAT.encode(next));
      progress = next;
    }
    return current.equals(pass);
  }
}
