package dev.tessera.blob.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tessera.cache.RingCache;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.store.CommonOptions;
import dev.tessera.protocol.ObjectKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The RocksDB instance under the index. Writes are atomic but not synchronized: after power loss a
 * prefix of them survives, which includes all that preceded the last {@link #sync}.
 *
 * <p>A damaged instance is marked by a file, and the next open starts with an empty one, which
 * {@link SegmentRecovery} fills.
 */
final class IndexDatabase implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 16 << 20;
  private static final long BLOCK_CACHE_BYTES = 64 << 20;

  private static final int ROW_CACHE_BYTES_PER_SLOT = 128;
  private static final long SPACE_POLL_MILLIS = 200;

  // RocksDB's log format. A record's header has a checksum, a length of two bytes and a type.
  private static final int LOG_BLOCK_BYTES = 32 << 10;
  private static final int LOG_HEADER_BYTES = 7;

  private static final Logger LOG = LoggerFactory.getLogger(IndexDatabase.class);

  private final Arena arena = Arena.ofShared();
  private final Object writeLock = new Object();

  /** The batch rows that were written last. A removed row has no bytes. */
  private final RingCache batchRows;

  private final LRUCache blockCache;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private final WriteSequence writes;
  private final Path directory;
  private final Path damageMarker;
  private volatile @Nullable IOException damage;
  private volatile long syncedSequence;
  private volatile boolean waitsForSpace = true;

  IndexDatabase(Path directory, long rowCacheBytes) {
    batchRows = new RingCache(rowCacheBytes, ROW_CACHE_BYTES_PER_SLOT, arena);
    RocksDB.loadLibrary();
    blockCache = new LRUCache(BLOCK_CACHE_BYTES);
    writeOptions = new WriteOptions();
    options = CommonOptions.createOptions(blockCache, WRITE_BUFFER_BYTES);
    this.directory = directory;
    damageMarker = directory.resolveSibling(directory.getFileName() + "-damaged");
    try {
      Instance instance = openDatabase();
      database = instance.database();
      writes = instance.writes();
    } catch (RocksDBException failure) {
      throw wrapFailure(failure);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private record Instance(RocksDB database, WriteSequence writes) {}

  private Instance openDatabase() throws IOException, RocksDBException {
    if (hasIncompleteManifest()) {
      DurableFiles.replaceFile(damageMarker, new byte[0]);
    }
    if (Files.notExists(damageMarker)) {
      try {
        return openInstance();
      } catch (RocksDBException failure) {
        if (!isDamage(failure)) {
          throw failure;
        }
        LOG.error("Cannot open the blob index: {}", failure.getMessage());
        DurableFiles.replaceFile(damageMarker, new byte[0]);
      }
    }
    LOG.warn("Rebuilding the damaged blob index in directory={} from the segments", directory);
    DurableFiles.deleteDirectory(directory);
    Files.delete(damageMarker);
    DurableFiles.syncPath(damageMarker.toAbsolutePath().resolveSibling("."));
    return openInstance();
  }

  private Instance openInstance() throws RocksDBException {
    RocksDB opened = RocksDB.open(options, directory.toString());
    try {
      return new Instance(opened, WriteSequence.readFrom(opened));
    } catch (RocksDBException failure) {
      opened.close();
      throw failure;
    }
  }

  /**
   * RocksDB ignores a manifest's incomplete last record, and with it a table file, but still
   * replays the later log. Such an index would have counters that disagree with its rows.
   */
  private boolean hasIncompleteManifest() {
    try {
      String name = Files.readString(directory.resolve("CURRENT")).strip();
      try (FileChannel manifest = FileChannel.open(directory.resolve(name))) {
        long blockOffset = (manifest.size() - 1) / LOG_BLOCK_BYTES * LOG_BLOCK_BYTES;
        ByteBuffer block =
            ByteBuffer.allocate((int) (manifest.size() - blockOffset))
                .order(ByteOrder.LITTLE_ENDIAN);
        DurableFiles.readFully(manifest, block, blockOffset);
        int offset = 0;
        while (offset + LOG_HEADER_BYTES <= block.capacity()) {
          offset += LOG_HEADER_BYTES + block.getChar(offset + Integer.BYTES);
        }
        return offset != block.capacity();
      }
    } catch (IOException | InvalidPathException failure) {
      LOG.debug("Cannot read the manifest, so RocksDB decides whether it is damaged", failure);
      return false;
    }
  }

  /** A full disk, a held lock or a lack of permissions or file descriptors is no damage. */
  private static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    String message = String.valueOf(failure.getMessage());
    // RocksJava has no subcode for EIO and ENOENT.
    return (status != null && status.getCode() == Status.Code.Corruption)
        || message.contains("Input/output error")
        || message.contains("No such file or directory");
  }

  /** Throws if any operation has found the instance damaged. */
  void checkIntact() throws IOException {
    IOException cause = damage;
    if (cause != null) {
      throw new IOException("The blob index is damaged, and the next start rebuilds it", cause);
    }
  }

  byte @Nullable [] get(byte[] key) {
    byte[] cached =
        batchRows.read(key, value -> MemorySegment.ofBuffer(value).toArray(ValueLayout.JAVA_BYTE));
    if (cached != null) {
      return cached.length == 0 ? null : cached;
    }
    try {
      return database.get(key);
    } catch (RocksDBException failure) {
      throw wrapFailure(failure);
    }
  }

  /** A new value for a key; null deletes it. */
  record Change(byte[] key, byte @Nullable [] value) {}

  /**
   * Writes of one batch row must not overlap. On a full disk a write waits like on a hung one,
   * until RocksDB has found room and replaced its log.
   */
  void write(List<Change> changes) {
    synchronized (writeLock) {
      for (int attempt = 1; !tryWrite(changes); attempt++) {
        if (attempt == 1) {
          LOG.warn("The blob index in directory={} waits for free space", directory);
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(SPACE_POLL_MILLIS));
      }
    }
    for (Change change : changes) {
      if (change.key()[0] == IndexKeys.BATCH) {
        batchRows.put(
            change.key(),
            ByteBuffer.wrap(change.value() == null ? IndexUpdate.EMPTY_VALUE : change.value()));
      }
    }
  }

  /** See {@link WriteSequence#hasForeignWrites}. */
  boolean hasForeignWrites() {
    return writes.hasForeignWrites();
  }

  void stopWaitingForSpace() {
    waitsForSpace = false;
  }

  private boolean tryWrite(List<Change> changes) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Change change : changes) {
        if (change.value() == null) {
          batch.delete(change.key());
        } else {
          batch.put(change.key(), change.value());
        }
      }
      writes.writeBatch(database, writeOptions, batch);
      return true;
    } catch (RocksDBException failure) {
      Status status = failure.getStatus();
      if (waitsForSpace && status != null && status.getSubCode() == Status.SubCode.NoSpace) {
        return false;
      }
      throw wrapFailure(failure);
    }
  }

  void sync() {
    try {
      long sequence;
      // RocksDB never recovers from a sync of the log in which a write has failed.
      synchronized (writeLock) {
        sequence = database.getLatestSequenceNumber();
      }
      database.syncWal();
      syncedSequence = sequence;
    } catch (RocksDBException failure) {
      throw wrapFailure(failure);
    }
  }

  boolean isSynced() {
    return syncedSequence == database.getLatestSequenceNumber();
  }

  /**
   * Visits the keys from {@code start} that share its first {@code prefixLength} bytes, until
   * {@code visitor} returns false.
   */
  void scan(byte[] start, int prefixLength, BiPredicate<byte[], byte[]> visitor) {
    byte[] end = new ObjectKey(Arrays.copyOf(start, prefixLength)).getPrefixEnd().bytes();
    scanRange(start, end, visitor);
  }

  /** Visits {@code range} of a table of batch keys, until {@code visitor} returns false. */
  void scanBatches(byte table, DigestTable.KeyRange range, BiPredicate<BatchKey, byte[]> visitor) {
    scanRange(
        IndexKeys.encodeBatch(table, range.start()),
        IndexKeys.encodeBatch(table, range.end()),
        (key, value) -> visitor.test(IndexKeys.decodeBatch(key), value));
  }

  private void scanRange(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
    try (Slice bound = new Slice(end);
        ReadOptions readOptions =
            new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(start);
      while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
        iterator.next();
      }
      iterator.status();
    } catch (RocksDBException failure) {
      throw wrapFailure(failure);
    }
  }

  @Override
  public void close() {
    database.close();
    writeOptions.close();
    options.close();
    blockCache.close();
    batchRows.awaitAllocations();
    arena.close();
  }

  private UncheckedIOException wrapFailure(RocksDBException failure) {
    IOException cause = new IOException("Blob index failed: " + failure.getMessage(), failure);
    if (isDamage(failure)) {
      markDamaged(cause);
    }
    return new UncheckedIOException(cause);
  }

  private synchronized void markDamaged(IOException cause) {
    if (damage == null) {
      try {
        DurableFiles.replaceFile(damageMarker, new byte[0]);
      } catch (IOException failure) {
        cause.addSuppressed(failure);
      }
      damage = cause;
    }
  }
}
