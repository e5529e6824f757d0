package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Map;
import java.util.TreeMap;

/** The lowest index that this run has seen of each recent term of a log. Thread-safe. */
public final class TermBoundaries {
  private static final int MAX_TERM_COUNT = 256;

  private final TreeMap<Long, Long> firstIndexByTerm = new TreeMap<>();

  /** Entries must be added in the order of their indexes. */
  synchronized void addEntry(LogId id) {
    if (firstIndexByTerm.isEmpty() || firstIndexByTerm.lastKey() < id.getTerm()) {
      firstIndexByTerm.put(id.getTerm(), id.getIndex());
      if (firstIndexByTerm.size() > MAX_TERM_COUNT) {
        firstIndexByTerm.pollFirstEntry();
      }
    }
  }

  synchronized void removeEntriesAfter(long index) {
    firstIndexByTerm.values().removeIf(firstIndex -> firstIndex > index);
  }

  /** Returns the lowest known index with a term above {@code term}, or 0 if there is none. */
  public synchronized long findFirstIndexAfterTerm(long term) {
    Map.Entry<Long, Long> next = firstIndexByTerm.higherEntry(term);
    return next == null ? 0 : next.getValue();
  }
}
