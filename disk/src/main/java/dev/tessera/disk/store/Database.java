package dev.tessera.disk.store;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.WriteSet;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * One open RocksDB instance. A native call after close would crash the JVM, so every use holds a
 * reference, and {@link #close} waits for the last one.
 */
final class Database {
  private static final long CLOSE_TIMEOUT_SECONDS = 120;

  final RocksDB rocks;
  final Consumer<IOException> onFailure;
  final TombstoneCompactor tombstones = new TombstoneCompactor(this);
  final TablePurger purger = new TablePurger(this);
  final BackgroundWriter writer = new BackgroundWriter();
  final CompactionPacer pacer = new CompactionPacer();
  final ReadOptions latestOptions = new ReadOptions();

  private final Path directory;
  private final Options databaseOptions;
  private final CountDownLatch unused = new CountDownLatch(1);
  private final ReferenceCount references = new ReferenceCount(unused::countDown);
  private volatile boolean closing;

  /** The snapshot that all readers share until the next write. Guarded by this, for writing. */
  private volatile @Nullable SharedSnapshot currentSnapshot;

  Database(Path directory, StoreOptions options, Consumer<IOException> onFailure)
      throws IOException {
    this.directory = directory;
    this.onFailure = onFailure;
    databaseOptions = new Options(options.databaseOptions);
    databaseOptions.setRateLimiter(pacer.limiter);
    try {
      rocks = RocksDB.open(databaseOptions, directory.toString());
    } catch (RocksDBException failure) {
      latestOptions.close();
      purger.close();
      tombstones.close();
      databaseOptions.close();
      pacer.close();
      checkManifestExists(directory);
      throw translateFailure(failure, directory);
    }
  }

  /** Adds a reference, or throws {@code UNAVAILABLE} once closing has begun. */
  void retain() {
    if (!tryRetain()) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The store is closed");
    }
  }

  boolean tryRetain() {
    return !closing && references.tryRetain();
  }

  void release() {
    references.release();
  }

  /** Returns a retained snapshot that includes every write that the store has accepted. */
  SharedSnapshot retainSnapshot() {
    writer.awaitWrite();
    SharedSnapshot shared = currentSnapshot;
    if (shared != null && shared.references.tryRetain()) {
      return shared;
    }
    synchronized (this) {
      shared = currentSnapshot;
      if (shared == null) {
        shared = new SharedSnapshot();
        currentSnapshot = shared;
      }
      shared.references.tryRetain();
      return shared;
    }
  }

  /** Makes later readers take a new snapshot. Call it after each write. */
  void invalidateSnapshot() {
    SharedSnapshot previous;
    synchronized (this) {
      previous = currentSnapshot;
      currentSnapshot = null;
    }
    if (previous != null) {
      previous.references.release();
    }
  }

  byte @Nullable [] get(ReadOptions options, byte[] key) {
    try {
      return rocks.get(options, key);
    } catch (RocksDBException failure) {
      throw reportFailure(failure);
    }
  }

  /** Reads a row as the last write has left it. */
  byte @Nullable [] getLatest(byte[] key) {
    WriteSet.Change change = writer.findChange(key);
    if (change == null) {
      return get(latestOptions, key);
    }
    return change instanceof WriteSet.Put put ? put.value() : null;
  }

  long readTableBytes() throws RocksDBException {
    return rocks.getLongProperty("rocksdb.live-sst-files-size");
  }

  long countUnflushedRows() throws RocksDBException {
    return rocks.getLongProperty("rocksdb.num-entries-active-mem-table")
        + rocks.getLongProperty("rocksdb.num-entries-imm-mem-tables");
  }

  long estimateSize(byte[] start, byte[] end) {
    try (Slice startSlice = new Slice(start);
        Slice endSlice = new Slice(end)) {
      return rocks
          .getApproximateSizes(
              List.of(new Range(startSlice, endSlice)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  /** Stops the replica, and returns the exception for the caller whose operation failed. */
  RpcException reportFailure(RocksDBException failure) {
    onFailure.accept(translateFailure(failure));
    return new RpcException(
        RpcException.Code.UNAVAILABLE, "The store failed: " + failure.getMessage());
  }

  IOException translateFailure(RocksDBException failure) {
    return translateFailure(failure, directory);
  }

  /** Translates the {@code failure} of an operation on the files in {@code directory}. */
  static IOException translateFailure(RocksDBException failure, Path directory) {
    Status status = failure.getStatus();
    return (status != null && status.getCode() == Status.Code.Corruption)
            || namesUnreadableFile(String.valueOf(failure.getMessage()), directory)
        ? new CorruptDataException("The state store is corrupt: " + failure.getMessage(), failure)
        : new IOException("The state store failed: " + failure.getMessage(), failure);
  }

  /** RocksJava has no status for EIO, and the text of an error number depends on the locale. */
  private static boolean namesUnreadableFile(String message, Path directory) {
    return Pattern.compile(Pattern.quote(directory + "/") + "([\\w.-]+)")
        .matcher(message)
        .results()
        .anyMatch(name -> CheckedReads.isUnreadable(directory.resolve(name.group(1))));
  }

  /** CURRENT has no checksum, and RocksDB reports a wrong name in it as a plain I/O error. */
  static void checkManifestExists(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (Files.exists(current)) {
      String content = new String(CheckedReads.readFile(current), StandardCharsets.ISO_8859_1);
      if (DurableFiles.listDirectory(directory).stream()
          .noneMatch(file -> content.equals(file.getFileName() + "\n"))) {
        throw new CorruptDataException("The manifest that file=" + current + " names is missing");
      }
    }
  }

  /** Waits for readers and closes the instance. If one never finishes, the instance stays open. */
  void close() throws IOException {
    closing = true;
    tombstones.cancelCompaction();
    purger.cancelCompaction();
    invalidateSnapshot();
    references.release();
    try {
      if (!unused.await(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(
            "A store snapshot is still open after timeoutSeconds=" + CLOSE_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while waiting for the store's readers", interrupted);
    }
    latestOptions.close();
    purger.close();
    tombstones.close();
    rocks.close();
    databaseOptions.close();
    pacer.close();
  }

  /** A RocksDB snapshot. It holds one reference to the database. */
  final class SharedSnapshot {
    final org.rocksdb.Snapshot snapshot;
    final ReadOptions options;
    final ReferenceCount references;

    private SharedSnapshot() {
      retain();
      snapshot = requireNonNull(rocks.getSnapshot());
      options = new ReadOptions();
      options.setSnapshot(snapshot);
      references = new ReferenceCount(this::releaseSnapshot);
    }

    private void releaseSnapshot() {
      options.close();
      rocks.releaseSnapshot(snapshot);
      release();
    }
  }
}
