package dev.tessera.raft.jraft.storage;

import dev.tessera.disk.WriteStalls;
import dev.tessera.raft.jraft.JraftHost;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Whether the disk of a process is slow or nearly full. Thread-safe. */
public final class DiskHealth {
  public static final long SLOW_WRITE_NANOS = WriteStalls.SLOW_WRITE_NANOS;

  /**
   * Three quarters of what blobs leave free, so small objects still fit after blobs have stopped.
   */
  private static final int RESERVE_PER_MILLE = 15;

  private static final long MAX_RESERVE_BYTES = 48L << 30;

  /**
   * A snapshot keeps the table files that a compaction has replaced, while the next compaction
   * writes a third copy. Deletions start both.
   */
  private static final int COMPACTION_COPY_COUNT = 2;

  /** More than compactions write between two snapshots on a full disk. */
  private static final long MAX_COMPACTION_BYTES = 8L << 30;

  /** Below this, a disk is exhausted: a snapshot or the next extension of a log would fail. */
  private static final long MIN_WRITABLE_BYTES = 4 << 20;

  /** ext4 reports up to this many bytes as unallocated that not even root can use. */
  private static final long MAX_INTERNAL_RESERVE_BYTES = 16 << 20;

  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  /** What a replica tells its peers. */
  public record Condition(boolean slow, boolean full, boolean exhausted) {
    public Condition(boolean slow, boolean full) {
      this(slow, full, false);
    }

    /**
     * An exhausted disk has no space left to protect, and its group continues as if it had failed.
     */
    public boolean blocksNewData() {
      return full && !exhausted;
    }
  }

  private final WriteStalls stalls = new WriteStalls();
  private final BlockedDownloads blockedDownloads = new BlockedDownloads();
  private final Timer writeTimer;
  private final Counter entryCounter;
  private final FileStore fileSystem;
  private final long minFreeBytes;
  private final long reserveBytes;
  private final Map<String, Long> tableBytesByGroup = new ConcurrentHashMap<>();
  private volatile long suspectedUntilNanos = System.nanoTime();
  private volatile long sampledFreeBytes;
  private volatile boolean full;
  private volatile boolean exhausted;

  public DiskHealth(Path directory, long minFreeBytes, MeterRegistry meters) throws IOException {
    writeTimer = meters.timer("tessera.raft.log.sync");
    entryCounter = meters.counter("tessera.raft.entries");
    fileSystem = Files.getFileStore(directory);
    this.minFreeBytes = minFreeBytes;
    reserveBytes =
        Math.min(fileSystem.getTotalSpace() / 1000 * RESERVE_PER_MILLE, MAX_RESERVE_BYTES);
    sampledFreeBytes = fileSystem.getUsableSpace();
  }

  /** Returns the argument for {@link #recordWriteEnd}. */
  long recordWriteStart() {
    long startNanos = System.nanoTime();
    stalls.recordStart(startNanos);
    return startNanos;
  }

  void recordWriteEnd(long startNanos, int entryCount) {
    entryCounter.increment(entryCount);
    long endNanos = System.nanoTime();
    stalls.recordEnd(startNanos, endNanos);
    long durationNanos = endNanos - startNanos;
    writeTimer.record(durationNanos, TimeUnit.NANOSECONDS);
    if (durationNanos > SLOW_WRITE_NANOS) {
      markSlow();
    }
  }

  public boolean isPersistentlySlow() {
    return stalls.isPersistent(System.nanoTime());
  }

  public void markSlow() {
    suspectedUntilNanos = System.nanoTime() + WriteStalls.SUSPICION_NANOS;
  }

  /** Sets the size of the table files of a group's store, which is 0 once it is closed. */
  public void recordTableBytes(String groupName, long tableBytes) {
    tableBytesByGroup.put(groupName, tableBytes);
  }

  public void sampleFreeSpace() throws IOException {
    sampledFreeBytes = fileSystem.getUsableSpace();
    full = isFull(sampledFreeBytes);
    // A file system can reserve blocks for root, which do not count as usable.
    exhausted =
        sampledFreeBytes < MIN_WRITABLE_BYTES
            && (!IS_ROOT
                || fileSystem.getUnallocatedSpace()
                    < MIN_WRITABLE_BYTES + MAX_INTERNAL_RESERVE_BYTES);
  }

  boolean isFull(long freeBytes) {
    return subtractReserve(freeBytes) < 0;
  }

  /** See {@link JraftHost#readFreeBytes}. */
  public long readFreeBytes() throws IOException {
    return Math.max(0, subtractReserve(fileSystem.getUsableSpace()));
  }

  public long readCapacityBytes() throws IOException {
    return fileSystem.getTotalSpace();
  }

  private long subtractReserve(long freeBytes) {
    return Math.min(freeBytes - reserveBytes, freeBytes - getCompactionBytes() - minFreeBytes);
  }

  /** Returns the room that the compactions of all stores need. */
  public long getCompactionBytes() {
    return computeCompactionBytes(_ -> true);
  }

  public BlockedDownloads getBlockedDownloads() {
    return blockedDownloads;
  }

  /**
   * Returns whether a replica may continue to download a snapshot. It may use its own room for
   * compactions and half of {@code minFreeBytes}, so it can catch up on a disk that is just full.
   */
  public boolean admitSnapshotRequest(String groupName, String senderAddress, long term) {
    boolean hasRoom = hasRoomForSnapshot(groupName, sampledFreeBytes);
    blockedDownloads.recordRequest(groupName, senderAddress, term, hasRoom, System.nanoTime());
    return hasRoom;
  }

  boolean hasRoomForSnapshot(String groupName, long freeBytes) {
    return freeBytes - computeCompactionBytes(name -> !name.equals(groupName)) >= minFreeBytes / 2;
  }

  private long computeCompactionBytes(Predicate<String> includesGroup) {
    long tableBytes =
        tableBytesByGroup.entrySet().stream()
            .filter(entry -> includesGroup.test(entry.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return Math.min(COMPACTION_COPY_COUNT * tableBytes, MAX_COMPACTION_BYTES);
  }

  public Condition getCondition() {
    return new Condition(suspectedUntilNanos - System.nanoTime() > 0, full, exhausted);
  }
}
