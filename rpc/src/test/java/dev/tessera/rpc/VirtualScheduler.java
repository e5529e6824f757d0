package dev.tessera.rpc;

import java.util.Comparator;
import java.util.TreeMap;

/** A scheduler whose clock advances only when the test's thread runs its tasks. */
public final class VirtualScheduler implements Scheduler {
  private record Key(long millis, long sequence) {}

  private final TreeMap<Key, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Key::millis).thenComparingLong(Key::sequence));
  private long nowMillis;
  private long lastSequence;

  @Override
  public long getMillis() {
    return nowMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    Key key = new Key(nowMillis + delayMillis, ++lastSequence);
    tasks.put(key, task);
    return () -> tasks.remove(key);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  /** Runs every task that is due within {@code durationMillis}. */
  public void advanceClock(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!tasks.isEmpty() && tasks.firstKey().millis() <= endMillis) {
      var task = tasks.pollFirstEntry();
      nowMillis = task.getKey().millis();
      task.getValue().run();
    }
    nowMillis = endMillis;
  }
}
