package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Etag;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Every version of a data set's keys. Only noncurrent versions are permanently deleted, so a key's
 * current object still follows its {@link KeyState}. Thread-safe.
 */
public final class VersionTable {
  private final KeyTable keys;
  private final Map<Integer, VersionHistory> histories = new ConcurrentHashMap<>();

  /** A key appears once for each of its noncurrent versions with no deletion issued. */
  private final Queue<Integer> noncurrentKeys = new ConcurrentLinkedQueue<>();

  private final AtomicInteger noncurrentCount = new AtomicInteger();

  VersionTable(KeyTable keys) {
    this.keys = keys;
  }

  @Nullable VersionHistory findHistory(int key) {
    return histories.get(key);
  }

  VersionHistory getOrCreateHistory(int key) {
    VersionHistory history = histories.get(key);
    return history != null ? history : histories.computeIfAbsent(key, _ -> new VersionHistory());
  }

  /** Adds the pending write of {@code key}, before {@link KeyTable} acknowledges it. */
  void addVersion(int key, String id, @Nullable Etag etag) {
    VersionHistory history = getOrCreateHistory(key);
    synchronized (history) {
      history.versions.add(
          new Version(key, KeyState.getIssuedVersion(keys.getState(key)), id, etag));
      if (history.versions.size() > 1) {
        addNoncurrentKey(key);
      }
    }
  }

  /** Records that an attempt of the pending write of {@code key} has an unknown outcome. */
  public void addUnresolvedWrite(int key) {
    VersionHistory history = getOrCreateHistory(key);
    synchronized (history) {
      history.addUnresolvedAttempt(VersionHistory.Attempt.createPending(keys.getState(key)));
    }
  }

  public int getNoncurrentCount() {
    return noncurrentCount.get();
  }

  /** Returns a random version of {@code key}, or null if it has none. */
  public @Nullable Version drawVersion(int key, RandomGenerator random) {
    VersionHistory history = getOrCreateHistory(key);
    synchronized (history) {
      List<Version> versions = history.versions;
      return versions.isEmpty() ? null : versions.get(random.nextInt(versions.size()));
    }
  }

  /** Returns the versions of all keys. No request may be in flight. */
  public List<Version> listVersions() {
    return histories.values().stream().flatMap(history -> history.versions.stream()).toList();
  }

  /** Marks the deletion of a noncurrent version as issued. Returns null if there is none. */
  public @Nullable Version tryBeginRemoval(RandomGenerator random) {
    Integer key = noncurrentKeys.poll();
    if (key == null) {
      return null;
    }
    noncurrentCount.decrementAndGet();
    VersionHistory history = getOrCreateHistory(key);
    synchronized (history) {
      int count = history.versions.size() - 1;
      int firstIndex = random.nextInt(count);
      for (int offset = 0; offset < count; offset++) {
        Version version = history.versions.get((firstIndex + offset) % count);
        if (version.isRequired()) {
          version.removal = Version.Removal.ISSUED;
          return version;
        }
      }
    }
    throw new IllegalStateException("key=" + key + " is queued without a noncurrent version");
  }

  public void acknowledgeRemoval(Version version) {
    VersionHistory history = getOrCreateHistory(version.key);
    synchronized (history) {
      history.removeVersion(version);
    }
  }

  /** Ends a deletion of which every attempt was rejected. */
  public void cancelRemoval(Version version) {
    version.removal = Version.Removal.NONE;
    addNoncurrentKey(version.key);
  }

  private void addNoncurrentKey(int key) {
    noncurrentKeys.add(key);
    noncurrentCount.incrementAndGet();
  }

  /** Saves the state. No request may be in flight. */
  public void writeTo(DataOutput output) throws IOException {
    output.writeInt(histories.size());
    for (var entry : histories.entrySet()) {
      output.writeInt(entry.getKey());
      entry.getValue().writeTo(output);
    }
  }

  public void readFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      int key = input.readInt();
      VersionHistory history = getOrCreateHistory(key);
      history.readFrom(input, key);
      history.versions.stream()
          .filter(Version::isRequired)
          .skip(1) // Stands for the latest version, which is never deleted.
          .forEach(_ -> addNoncurrentKey(key));
    }
  }
}
