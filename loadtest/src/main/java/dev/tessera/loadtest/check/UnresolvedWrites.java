package dev.tessera.loadtest.check;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Write attempts with an unknown outcome. Each may take effect once, until the next acknowledgement
 * of a write of its key. After that, it is a late write.
 *
 * <p>A read has a window: the versions from the one acknowledged at its start to the one issued at
 * its end. An acknowledged write separates two reads with disjoint windows, so the same value in
 * both needs two attempts. More pairwise disjoint windows than attempts prove a violation.
 */
final class UnresolvedWrites {
  enum Explanation {
    /** No attempt can have produced the value. */
    NONE,
    /** An attempt explains the value, and is either in order or was already counted as late. */
    EXPLAINED,
    /** An attempt took effect after a later write had been acknowledged. */
    LATE_WRITE
  }

  private record Window(int firstVersion, int lastVersion) {}

  private static final class Attempts {
    int count;

    /** The version that was acknowledged when the latest attempt ended. */
    int acknowledgedVersion;

    long latestEpochMillis;
    final List<Window> disjointWindows = new ArrayList<>();
  }

  /** Attempts by key and by the value that a read would return. */
  private final Map<Integer, Map<Integer, Attempts>> attemptsByKey = new HashMap<>();

  synchronized void add(int key, int value, int acknowledgedVersion) {
    Attempts attempts = getOrCreateAttempts(key, value);
    attempts.count++;
    attempts.latestEpochMillis = System.currentTimeMillis();
    attempts.acknowledgedVersion = Math.max(attempts.acknowledgedVersion, acknowledgedVersion);
  }

  /** Returns when the latest attempt with this value ended. */
  synchronized long getLatestEpochMillis(int key, int value) {
    return getOrCreateAttempts(key, value).latestEpochMillis;
  }

  synchronized List<Integer> getValues(int key) {
    return List.copyOf(attemptsByKey.getOrDefault(key, Map.of()).keySet());
  }

  synchronized Explanation explainRead(int key, int value, int firstVersion, int lastVersion) {
    Attempts attempts = attemptsByKey.getOrDefault(key, Map.of()).get(value);
    if (attempts == null) {
      return Explanation.NONE;
    }
    boolean isLate = attempts.acknowledgedVersion < firstVersion;
    for (int index = 0; index < attempts.disjointWindows.size(); index++) {
      Window window = attempts.disjointWindows.get(index);
      if (window.firstVersion <= lastVersion && firstVersion <= window.lastVersion) {
        if (isLate && window.firstVersion <= attempts.acknowledgedVersion) {
          attempts.disjointWindows.set(index, new Window(firstVersion, lastVersion));
          return Explanation.LATE_WRITE;
        }
        return Explanation.EXPLAINED;
      }
    }
    if (attempts.disjointWindows.size() == attempts.count) {
      return Explanation.NONE;
    }
    attempts.disjointWindows.add(new Window(firstVersion, lastVersion));
    return isLate ? Explanation.LATE_WRITE : Explanation.EXPLAINED;
  }

  synchronized void writeTo(DataOutput output) throws IOException {
    for (var keyEntry : attemptsByKey.entrySet()) {
      for (var valueEntry : keyEntry.getValue().entrySet()) {
        Attempts attempts = valueEntry.getValue();
        output.writeBoolean(true);
        output.writeInt(keyEntry.getKey());
        output.writeInt(valueEntry.getKey());
        output.writeInt(attempts.count);
        output.writeInt(attempts.acknowledgedVersion);
        output.writeLong(attempts.latestEpochMillis);
        output.writeInt(attempts.disjointWindows.size());
        for (Window window : attempts.disjointWindows) {
          output.writeInt(window.firstVersion);
          output.writeInt(window.lastVersion);
        }
      }
    }
    output.writeBoolean(false);
  }

  synchronized void readFrom(DataInput input) throws IOException {
    while (input.readBoolean()) {
      Attempts attempts = getOrCreateAttempts(input.readInt(), input.readInt());
      attempts.count = input.readInt();
      attempts.acknowledgedVersion = input.readInt();
      attempts.latestEpochMillis = input.readLong();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        attempts.disjointWindows.add(new Window(input.readInt(), input.readInt()));
      }
    }
  }

  private Attempts getOrCreateAttempts(int key, int value) {
    return attemptsByKey
        .computeIfAbsent(key, _ -> new HashMap<>())
        .computeIfAbsent(value, _ -> new Attempts());
  }
}
