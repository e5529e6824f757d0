package dev.tessera.disk.store;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;

/**
 * A store without a write-ahead log. A crash returns it to its last flush; each write carries its
 * log index, so the Raft log replays exactly the rest.
 */
public final class RocksDbStore implements KeyValueStore, AutoCloseable {
  private static final int FORMAT_VERSION = 1;

  /** Its value is the format version and the applied index. */
  private static final byte[] APPLIED_INDEX_KEY = {0};

  private final Path directory;
  private final Path stagingDirectory;
  private final Path trashDirectory;
  private final Path ingestedFile;
  private final SpillFile spillFile;
  private final StoreOptions options;
  private final Consumer<IOException> onFailure;
  private volatile @Nullable Database database;
  private volatile long appliedIndex;

  /**
   * Opens or creates a store.
   *
   * @param onFailure receives each storage error of a read or write, on the thread that hit it
   */
  public RocksDbStore(Path directory, StoreOptions options, Consumer<IOException> onFailure)
      throws IOException {
    this.directory = directory;
    this.options = options;
    this.onFailure = onFailure;
    stagingDirectory = directory.resolveSibling(directory.getFileName() + ".staging");
    trashDirectory = directory.resolveSibling(directory.getFileName() + ".trash");
    DurableFiles.deleteDirectory(stagingDirectory);
    DurableFiles.deleteDirectory(trashDirectory);
    ingestedFile = directory.resolveSibling(directory.getFileName() + ".ingested");
    Files.deleteIfExists(ingestedFile);
    spillFile =
        new SpillFile(directory.resolveSibling(directory.getFileName() + ".spill"), onFailure);
    DurableFiles.createDirectories(directory);
    openDatabase();
  }

  /** Returns the {@code logIndex} of the last write, or 0. */
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public Snapshot openSnapshot() {
    return new SnapshotView(getDatabase());
  }

  /** Opens a hasher of the current rows. Callable from any thread. */
  public PageHasher openHasher() {
    return new PageHasher(getDatabase());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return useDatabase(open -> open.getLatest(key));
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    try (Snapshot snapshot = openSnapshot()) {
      return snapshot.openCursor(start, end);
    }
  }

  @Override
  public Supplier<byte[]> spillValue(byte[] value) {
    return spillFile.appendValue(value);
  }

  @Override
  public void write(WriteSet changes, long logIndex) {
    Database open = getDatabase();
    open.writer.finishWrite();
    open.retain();
    Runnable write = () -> writeAndRelease(open, changes, logIndex);
    if (BackgroundWriter.canWrite(changes)) {
      open.writer.startWrite(changes, write);
    } else {
      write.run();
    }
    appliedIndex = logIndex;
    spillFile.deleteValues();
  }

  private void writeAndRelease(Database open, WriteSet changes, long logIndex) {
    byte[] indexValue =
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(logIndex)
            .array();
    try {
      if (changes.hasSpilledValues()) {
        List<WriteSet.Change> indexed = new ArrayList<>(changes.getChanges());
        indexed.add(new WriteSet.Put(APPLIED_INDEX_KEY, indexValue));
        // This first flushes the earlier writes, because they all have the index's key too.
        new TableIngestion(indexed)
            .ingestTable(open.rocks, this, options.databaseOptions, ingestedFile);
      } else {
        try (WriteBatch batch = new WriteBatch()) {
          addChanges(changes, batch);
          batch.put(APPLIED_INDEX_KEY, indexValue);
          open.rocks.write(options.writeOptions, batch);
          open.pacer.recordWrite(open.rocks, batch.getDataSize());
        }
      }
      open.invalidateSnapshot();
      for (WriteSet.Change change : changes.getChanges()) {
        if (change instanceof WriteSet.DeleteRange range
            && Arrays.compareUnsigned(range.start(), range.end()) < 0) {
          open.tombstones.reportDeletedRange(range);
        }
      }
    } catch (RocksDBException failure) {
      throw open.reportFailure(failure);
    } finally {
      open.release();
    }
  }

  private static void addChanges(WriteSet changes, WriteBatch batch) throws RocksDBException {
    for (WriteSet.Change change : changes.getChanges()) {
      switch (change) {
        case WriteSet.Put put -> batch.put(put.key(), put.value());
        case WriteSet.SpilledPut put -> batch.put(put.key(), put.value().get());
        case WriteSet.Delete delete -> batch.delete(delete.key());
        case WriteSet.DeleteRange range -> {
          if (Arrays.compareUnsigned(range.start(), range.end()) < 0) {
            batch.deleteRange(range.start(), range.end());
          }
        }
      }
    }
  }

  @Override
  public long estimateSize(byte[] start, byte[] end) {
    if (Arrays.compareUnsigned(start, end) >= 0) {
      return 0;
    }
    return useDatabase(open -> {
      open.writer.awaitWrite();
      return open.estimateSize(start, end);
    });
  }

  /**
   * Returns the size of the table files, or 0 while the store is closed. Callable from any thread.
   */
  public long getTableBytes() {
    Database open = database;
    if (open == null || !open.tryRetain()) {
      return 0;
    }
    try {
      return open.readTableBytes();
    } catch (RocksDBException failure) {
      throw open.reportFailure(failure);
    } finally {
      open.release();
    }
  }

  /**
   * Starts to free the space of large deleted ranges, unless the store has {@code busyRowCount}
   * unflushed changes. The compactions of a busy store free it anyway.
   */
  public void compactDeletedRanges(long busyRowCount) {
    useDatabase(open -> {
      long rowCount = open.countUnflushedRows();
      if (rowCount < busyRowCount) {
        open.tombstones.compactDeletedRanges();
      }
      return rowCount;
    });
  }

  /**
   * Lets the store collect more tables for each compaction if it got {@code busyRowCount} changes
   * since the previous call, and fewer otherwise. Blocks. Call it periodically, on one thread.
   */
  public void updateCompactionTrigger(long busyRowCount) {
    useDatabase(open -> {
      open.pacer.updateTrigger(open.rocks, busyRowCount);
      return open;
    });
  }

  /** Flushes the store if a crash would lose at least {@code minRowCount} changes. Blocks. */
  public void flushRows(long minRowCount) {
    useDatabase(open -> {
      open.writer.awaitWrite();
      long rowCount = open.countUnflushedRows();
      if (rowCount >= minRowCount) {
        try (FlushOptions flush = new FlushOptions()) {
          open.rocks.flush(flush);
        }
      }
      return rowCount;
    });
  }

  /**
   * Flushes the store, and returns the argument of {@link #canPurge} for the rows that have been
   * deleted so far. Blocks.
   */
  public long preparePurge() {
    flushRows(0);
    return useDatabase(open -> open.rocks.getLatestSequenceNumber());
  }

  /** Returns whether all snapshots from before a call of {@link #preparePurge} are closed. */
  public boolean canPurge(long sequence) {
    return useDatabase(open -> !open.purger.hasSnapshotBefore(sequence));
  }

  /**
   * Rewrites about {@code maxBytes} of the tables from the key {@code start} on, without their
   * deleted rows. Returns the next start, or null at the end. Blocks.
   */
  public byte @Nullable [] purgeSlice(byte[] start, long maxBytes) {
    return this.<byte @Nullable []>useDatabase(open -> open.purger.compactSlice(start, maxBytes));
  }

  /** Returns the size of the tables that {@link #purgeSlice} rewrites from {@code start} on. */
  public long countBytesFrom(byte[] start) {
    return useDatabase(open -> open.purger.countBytesFrom(start));
  }

  /**
   * Returns the files that may still hold what {@link #purgeSlice} has removed: replaced tables
   * that a cursor keeps, and the manifest. RocksDB deletes them by itself, the latter at the next
   * flush.
   */
  public List<Path> listReplacedFiles() throws IOException {
    List<Path> files = new ArrayList<>(DurableFiles.listDirectory(directory));
    files.removeIf(
        file -> !isTableFile(file) && !String.valueOf(file.getFileName()).startsWith("MANIFEST"));
    return retainReplacedFiles(files);
  }

  /** Returns those of {@code files} that exist, and are no tables of the current version. */
  public List<Path> retainReplacedFiles(List<Path> files) {
    Set<Path> liveNames =
        listTableFiles().stream().map(Path::getFileName).collect(Collectors.toSet());
    return files.stream()
        .filter(file -> !liveNames.contains(file.getFileName()) && Files.exists(file))
        .toList();
  }

  /**
   * Flushes the store and links its files into {@code target}, an existing directory that the
   * caller then syncs. Callable from any thread.
   *
   * @return the file names
   */
  public List<String> createCheckpoint(Path target) throws IOException {
    Path temporary = target.resolve("checkpoint");
    useDatabase(open -> {
      open.writer.awaitWrite();
      try (Checkpoint checkpoint = Checkpoint.create(open.rocks)) {
        checkpoint.createCheckpoint(temporary.toString());
      }
      return temporary;
    });
    List<String> fileNames = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(temporary)) {
      String name = String.valueOf(file.getFileName());
      Files.move(file, target.resolve(name));
      fileNames.add(name);
    }
    Files.delete(temporary);
    return fileNames;
  }

  /**
   * Replaces the store's contents with a checkpoint. A crash leaves the old store, the new one or
   * none; in each case the checkpoint, which stays unchanged, restores it.
   */
  public void installCheckpoint(Path source, Collection<String> fileNames) throws IOException {
    DurableFiles.createDirectories(stagingDirectory);
    for (String name : fileNames) {
      Path file = source.resolve(name);
      if (Files.notExists(file)) {
        throw new CorruptDataException("The snapshot lacks file=" + file);
      }
      if (isTableFile(file)) {
        verifyTableFile(file);
        Files.createLink(stagingDirectory.resolve(name), file);
      } else {
        Files.write(stagingDirectory.resolve(name), CheckedReads.readFile(file));
      }
      DurableFiles.syncPath(stagingDirectory.resolve(name));
    }
    DurableFiles.syncPath(stagingDirectory);
    close();
    DurableFiles.renamePath(directory, trashDirectory);
    DurableFiles.renamePath(stagingDirectory, directory);
    openDatabase();
    DurableFiles.deleteDirectory(trashDirectory);
  }

  /** Returns the table files of the store's current version. Callable from any thread. */
  public List<Path> listTableFiles() {
    return useDatabase(open ->
        open.rocks.getLiveFilesMetaData().stream()
            .map(table -> Path.of(table.path(), table.fileName()))
            .toList());
  }

  public static boolean isTableFile(Path file) {
    return file.toString().endsWith(".sst");
  }

  /** Verifies every block checksum of a table file. */
  public void verifyTableFile(Path file) throws IOException {
    try (SstFileReader reader = new SstFileReader(options.verificationOptions)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      throw Database.translateFailure(failure, requireNonNull(file.getParent()));
    }
  }

  /**
   * Opens the checkpoint in {@code source} without changing it, which verifies every file that the
   * store needs except for the tables' data blocks, and returns its applied index.
   */
  public long readCheckpointIndex(Path source) throws IOException {
    Database.checkManifestExists(source);
    try (RocksDB rocks = RocksDB.openReadOnly(options.verificationOptions, source.toString())) {
      return readAppliedIndex(rocks, source);
    } catch (RocksDBException failure) {
      throw Database.translateFailure(failure, source);
    }
  }

  /** Waits for open snapshots, and closes the store. */
  @Override
  public void close() throws IOException {
    Database open = database;
    if (open != null) {
      database = null;
      open.close();
    }
  }

  private void openDatabase() throws IOException {
    Database opened = new Database(directory, options, onFailure);
    try {
      appliedIndex = readAppliedIndex(opened.rocks, directory);
    } catch (IOException failure) {
      opened.close();
      throw failure;
    }
    database = opened;
  }

  private static long readAppliedIndex(RocksDB rocks, Path directory) throws IOException {
    byte[] value;
    try {
      value = rocks.get(APPLIED_INDEX_KEY);
    } catch (RocksDBException failure) {
      throw Database.translateFailure(failure, directory);
    }
    if (value == null) {
      return 0;
    }
    ByteBuffer fields = ByteBuffer.wrap(value);
    int version = fields.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "directory=%s has format version=%d; this release reads version=%d"
              .formatted(directory, version, FORMAT_VERSION));
    }
    return fields.getLong();
  }

  private Database getDatabase() {
    Database open = database;
    if (open == null) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The store is closed");
    }
    return open;
  }

  private <T extends @Nullable Object> T useDatabase(Operation<T> operation) {
    Database open = getDatabase();
    open.retain();
    try {
      return operation.apply(open);
    } catch (RocksDBException failure) {
      throw open.reportFailure(failure);
    } finally {
      open.release();
    }
  }

  private interface Operation<T extends @Nullable Object> {
    T apply(Database database) throws RocksDBException;
  }
}
