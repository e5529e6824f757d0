package dev.tessera.metadata.leader.move;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/** The keys or rows that a range copy must read again, and the heap that they take. */
final class DirtySet<T> {
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  private final NavigableSet<T> entries;
  private final ToIntFunction<T> getLength;
  private long totalLength;

  DirtySet(Comparator<T> order, ToIntFunction<T> getLength) {
    this.entries = new TreeSet<>(order);
    this.getLength = getLength;
  }

  int size() {
    return entries.size();
  }

  long estimateBytes() {
    return totalLength + (long) ENTRY_OVERHEAD_BYTES * entries.size();
  }

  void add(T entry) {
    if (entries.add(entry)) {
      totalLength += getLength.applyAsInt(entry);
    }
  }

  /** Removes and returns the first {@code maxCount} entries. */
  List<T> removeFirst(int maxCount) {
    List<T> removed = new ArrayList<>();
    while (!entries.isEmpty() && removed.size() < maxCount) {
      removed.add(entries.removeFirst());
      totalLength -= getLength.applyAsInt(removed.getLast());
    }
    return removed;
  }

  /** Removes {@code start} and all later entries. */
  void removeFrom(T start) {
    NavigableSet<T> tail = entries.tailSet(start, true);
    while (!tail.isEmpty()) {
      totalLength -= getLength.applyAsInt(tail.removeFirst());
    }
  }
}
