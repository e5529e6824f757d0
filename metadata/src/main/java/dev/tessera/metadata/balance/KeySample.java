package dev.tessera.metadata.balance;

import dev.tessera.protocol.ObjectKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A random sample of the recent keys. It covers a few seconds at any rate, also just after the rate
 * has jumped. Thread-safe, because reads arrive on any event loop.
 */
final class KeySample {
  private static final int MAX_KEY_COUNT = 3_072;
  private static final long MAX_AGE_MILLIS = 10_000;

  /** A full sample of a shorter time drops every second key, instead of its oldest. */
  private static final long MIN_FULL_SPAN_MILLIS = 2_000;

  private static final int MAX_INTERVAL = 1 << 20;

  private record Entry(ObjectKey key, long millis) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(0);

  /** One of this many keys is sampled. */
  private int interval = 1;

  synchronized void addKey(ObjectKey key, long nowMillis) {
    if (random.nextInt(interval) != 0) {
      return;
    }
    if (entries.size() == MAX_KEY_COUNT) {
      if (getSpanMillis(nowMillis) < MIN_FULL_SPAN_MILLIS && interval < MAX_INTERVAL) {
        entries.removeIf(_ -> random.nextBoolean());
        interval *= 2;
      } else {
        entries.removeFirst();
      }
    }
    entries.addLast(new Entry(key, nowMillis));
  }

  /** Call it about once a second. Samples more keys again if their rate has fallen. */
  synchronized void expireKeys(long nowMillis) {
    while (getSpanMillis(nowMillis) > MAX_AGE_MILLIS) {
      entries.removeFirst();
    }
    if (entries.isEmpty() || getSpanMillis(nowMillis) > 3 * MIN_FULL_SPAN_MILLIS) {
      interval = Math.max(1, interval / 2);
    }
  }

  synchronized void clear() {
    entries.clear();
    interval = 1;
  }

  synchronized int countKeys() {
    return entries.size();
  }

  /** Returns the age of the oldest key. */
  synchronized long getSpanMillis(long nowMillis) {
    return entries.isEmpty() ? 0 : nowMillis - entries.getFirst().millis;
  }

  /** Returns the keys, oldest first. */
  synchronized List<ObjectKey> listKeys() {
    return entries.stream().map(Entry::key).toList();
  }
}
