package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The two newest configuration entries of a log. Thread-safe. */
public final class RecentConfigurations {
  private static final int MAX_ENTRY_COUNT = 2;

  private final Deque<LogEntry> entries = new ArrayDeque<>();

  /** Ignores an {@code entry} of another type. */
  void addEntry(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      synchronized (this) {
        entries.addLast(entry);
        if (entries.size() > MAX_ENTRY_COUNT) {
          entries.removeFirst();
        }
      }
    }
  }

  synchronized void removeEntriesAfter(long index) {
    entries.removeIf(entry -> entry.getId().getIndex() > index);
  }

  /**
   * Returns the ID of the joint configuration that removes {@code voter}, if the final
   * configuration follows it as the newest one. A leader appends that only after the joint one has
   * committed.
   */
  public synchronized @Nullable LogId findRemovalStart(PeerId voter) {
    if (entries.size() < MAX_ENTRY_COUNT) {
      return null;
    }
    LogEntry joint = entries.getFirst();
    LogEntry newest = entries.getLast();
    return getOldVoters(joint).contains(voter)
            && getOldVoters(newest).isEmpty()
            && !newest.getPeers().contains(voter)
        ? joint.getId()
        : null;
  }

  private static List<PeerId> getOldVoters(LogEntry entry) {
    return entry.getOldPeers() == null ? List.of() : entry.getOldPeers();
  }
}
