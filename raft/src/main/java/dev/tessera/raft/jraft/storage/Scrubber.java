package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.jraft.support.Threads;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** Reads a replica's files at a limited rate, so that corruption shows before a peer needs them. */
public final class Scrubber implements AutoCloseable {
  private static final long BYTES_PER_MILLISECOND = 8 << 10;

  /** A node that restarts more often than the scrub period is still scrubbed. */
  private static final long MAX_FIRST_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final ScheduledExecutorService timer;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ReplicaDisk disk;
  private final SegmentLog log;
  private final RocksDbStore store;
  private final SnapshotStorage snapshots;
  private final ReplicaFailure failure;
  private final AtomicBoolean verificationRequested = new AtomicBoolean();

  /** A pass can take hours, so a requested verification has its own thread. */
  private final ScheduledExecutorService verifier;

  public Scrubber(
      String groupName,
      ReplicaDisk disk,
      SegmentLog log,
      RocksDbStore store,
      SnapshotStorage snapshots,
      ReplicaFailure failure) {
    this.snapshots = snapshots;
    verifier = Threads.createTimer("raft-snapshot-verify-" + groupName);
    this.disk = disk;
    this.log = log;
    this.store = store;
    this.failure = failure;
    timer = Threads.createTimer("raft-scrub-" + groupName);
  }

  public void start(Duration period) {
    timer.scheduleWithFixedDelay(
        this::scrubReplica,
        Math.min(period.toMillis(), MAX_FIRST_DELAY_MILLIS),
        period.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** Verifies the current snapshot at full speed, because a peer waits for it. Does not block. */
  public void requestSnapshotVerification() {
    if (!isClosed() && verificationRequested.compareAndSet(false, true)) {
      verifier.execute(() -> {
        verifySnapshot();
        verificationRequested.set(false);
      });
    }
  }

  private void verifySnapshot() {
    try (SnapshotReader snapshot = snapshots.open()) {
      if (snapshot != null) {
        SnapshotVerifier.verifySnapshot(snapshot, snapshot.load(), store, this::isClosed);
      }
    } catch (CorruptDataException corruption) {
      failure.report(corruption);
    } catch (IOException | RuntimeException exception) {
      LoggerFactory.getLogger(Scrubber.class)
          .warn("Cannot verify the snapshot: {}", exception.toString());
    }
  }

  /** The tables have been read already. */
  private void scrubSnapshotMetadata() throws IOException {
    try (SnapshotReader snapshot = snapshots.open()) {
      if (snapshot != null) {
        SnapshotVerifier.verifyMetadataFiles(snapshot, snapshot.load(), store);
      }
    }
  }

  private boolean isClosed() {
    return closed.getCount() == 0;
  }

  private void scrubReplica() {
    try {
      scrubLog();
      for (Path file : listTableFiles()) {
        if (!pauseForBytes(scrubTableFile(file))) {
          return;
        }
      }
      scrubSnapshotMetadata();
    } catch (CorruptDataException corruption) {
      failure.report(corruption);
    } catch (IOException | RpcException filesChanged) {
      LoggerFactory.getLogger(Scrubber.class)
          .info("Scrub pass ended early: {}", filesChanged.toString());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void scrubLog() throws IOException, InterruptedException {
    long lastIndex = log.getLastIndex();
    for (long index = log.getFirstIndex(); index <= lastIndex; index++) {
      byte[] payload = log.read(index);
      if (!pauseForBytes(payload == null ? 0 : payload.length)) {
        return;
      }
    }
  }

  /** Returns the live tables, and those that only a completed snapshot still links. */
  private Collection<Path> listTableFiles() throws IOException {
    Map<Path, Path> filesByName = new LinkedHashMap<>();
    store.listTableFiles().forEach(file -> filesByName.put(file.getFileName(), file));
    for (Path snapshot : DurableFiles.listDirectory(disk.getSnapshotDirectory())) {
      if (String.valueOf(snapshot.getFileName()).startsWith(SnapshotReader.JRAFT_SNAPSHOT_PREFIX)) {
        DurableFiles.listDirectory(snapshot).stream()
            .filter(RocksDbStore::isTableFile)
            .forEach(file -> filesByName.putIfAbsent(file.getFileName(), file));
      }
    }
    return filesByName.values();
  }

  /** Returns the bytes read. Compaction may have deleted the file. */
  private long scrubTableFile(Path file) throws IOException {
    try {
      store.verifyTableFile(file);
      return Files.size(file);
    } catch (IOException exception) {
      if (Files.exists(file)) {
        throw exception;
      }
      return 0;
    }
  }

  /** Returns false if the scrubber was closed meanwhile. */
  private boolean pauseForBytes(long bytes) throws InterruptedException {
    return !closed.await(bytes * 1000 / BYTES_PER_MILLISECOND, TimeUnit.MICROSECONDS);
  }

  @Override
  public void close() {
    closed.countDown();
    timer.close();
    verifier.close();
  }
}
