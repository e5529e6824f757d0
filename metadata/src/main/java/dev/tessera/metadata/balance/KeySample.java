package dev.tessera.metadata.balance;

import dev.tessera.protocol.ObjectKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The most recently sampled keys. Thread-safe, because reads arrive on any event loop. */
final class KeySample {
  private static final int MAX_KEY_COUNT = 3_072;
  private static final long MAX_AGE_MILLIS = 10_000;

  private record Entry(ObjectKey key, long millis) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  synchronized void addKey(ObjectKey key, long nowMillis) {
    if (entries.size() == MAX_KEY_COUNT) {
      entries.removeFirst();
    }
    entries.addLast(new Entry(key, nowMillis));
  }

  synchronized void expireKeys(long nowMillis) {
    while (!entries.isEmpty() && nowMillis - entries.getFirst().millis > MAX_AGE_MILLIS) {
      entries.removeFirst();
    }
  }

  synchronized void clear() {
    entries.clear();
  }

  /** Returns the keys, oldest first. */
  synchronized List<ObjectKey> listKeys() {
    return entries.stream().map(Entry::key).toList();
  }
}
