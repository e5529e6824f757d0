package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.tessera.disk.log.SegmentLog;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** JRaft's view of a {@link SegmentLog}. */
public final class SegmentLogStorage implements LogStorage {
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;
  private final DiskHealth diskHealth;
  private final SegmentLog log;
  private final RecentEntries recentEntries = new RecentEntries();
  private final RecentConfigurations configurations = new RecentConfigurations();
  private final TermBoundaries termBoundaries = new TermBoundaries();
  private final AppendTimes appendTimes = new AppendTimes();
  private final List<ConfigurationEntry> storedConfigurations = new ArrayList<>();
  private volatile long lastAppendNanos;

  public SegmentLogStorage(
      ReplicaDisk disk, int segmentBytes, DiskHealth diskHealth, ReplicaFailure failure)
      throws IOException {
    this.disk = disk;
    this.failure = failure;
    this.diskHealth = diskHealth;
    log = SegmentLog.open(disk.getLogDirectory(), segmentBytes, this::recoverEntry);
    disk.setDurableIndex(log.getLastIndex());
    LogEntry last = getEntry(log.getLastIndex());
    if (last != null) {
      recentEntries.add(last);
      disk.recordDurableEntry(last.getId());
    }
  }

  private void recoverEntry(ByteBuffer payload) {
    LogEntry entry =
        V2Decoder.INSTANCE.decode(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(payload)));
    configurations.addEntry(entry);
    termBoundaries.addEntry(entry.getId());
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      Configuration previous =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers(), entry.getOldLearners());
      storedConfigurations.add(
          new ConfigurationEntry(
              entry.getId(), new Configuration(entry.getPeers(), entry.getLearners()), previous));
    }
  }

  /** Returns whether reading {@code index} or any later entry needs no disk access. */
  public boolean isInMemoryFrom(long index) {
    return index > log.getLastIndex() || recentEntries.get(index) != null;
  }

  /** Returns -1 if this run has appended nothing. */
  public long getLastAppendAgeMillis() {
    long nanos = lastAppendNanos;
    return nanos == 0 ? -1 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  /** Returns 0 unless this run has recently appended that entry. */
  public long getEntryAgeNanos(long index, long term) {
    return appendTimes.getAgeNanos(index, term, System.nanoTime());
  }

  public RecentConfigurations getConfigurations() {
    return configurations;
  }

  public TermBoundaries getTermBoundaries() {
    return termBoundaries;
  }

  public SegmentLog getLog() {
    return log;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    storedConfigurations.forEach(options.getConfigurationManager()::add);
    storedConfigurations.clear();
    return true;
  }

  /** The replica closes the log, after JRaft's threads have ended. */
  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry recent = recentEntries.get(index);
    if (recent != null) {
      return recent;
    }
    try {
      byte[] payload = log.read(index);
      return payload == null ? null : V2Decoder.INSTANCE.decode(payload);
    } catch (IOException exception) {
      failure.report(exception);
      return null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return entries.isEmpty() || !failure.tryRun(() -> writeEntries(entries)) ? 0 : entries.size();
  }

  private void writeEntries(List<LogEntry> entries) throws IOException {
    List<byte[]> payloads = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      long expectedIndex = log.getLastIndex() + 1 + payloads.size();
      if (entry.getId().getIndex() != expectedIndex) {
        throw new IOException("Expected log index=" + expectedIndex + " but got " + entry.getId());
      }
      payloads.add(V2Encoder.INSTANCE.encode(entry));
    }
    entries.forEach(configurations::addEntry);
    entries.forEach(entry -> termBoundaries.addEntry(entry.getId()));
    long startNanos = diskHealth.recordWriteStart();
    entries.forEach(entry -> appendTimes.addEntry(entry.getId(), startNanos));
    try {
      log.append(payloads);
    } finally {
      diskHealth.recordWriteEnd(startNanos, entries.size());
    }
    lastAppendNanos = startNanos;
    entries.forEach(recentEntries::add);
    disk.setDurableIndex(log.getLastIndex());
    disk.recordDurableEntry(entries.getLast().getId());
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return firstIndexKept > log.getLastIndex() + 1
        ? reset(firstIndexKept)
        : failure.tryRun(() -> log.truncatePrefix(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    configurations.removeEntriesAfter(lastIndexKept);
    termBoundaries.removeEntriesAfter(lastIndexKept);
    return removeNewestEntries(() -> log.truncateSuffix(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    configurations.removeEntriesAfter(0);
    termBoundaries.removeEntriesAfter(0);
    return removeNewestEntries(() -> log.reset(nextLogIndex));
  }

  private boolean removeNewestEntries(ReplicaFailure.DiskOperation removal) {
    return failure.tryRun(() -> {
      disk.prepareLogTruncation();
      recentEntries.clear();
      removal.run();
      disk.setDurableIndex(log.getLastIndex());
    });
  }
}
