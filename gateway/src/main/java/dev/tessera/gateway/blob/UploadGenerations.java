package dev.tessera.gateway.blob;

import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The upload generation of one event loop, and those in which its open uploads began. */
final class UploadGenerations {
  private final TreeMap<Integer, Integer> uploadCounts = new TreeMap<>();
  private int current;

  int getCurrent() {
    return current;
  }

  /** Adopts the generation that a storage node reported, if it is higher. */
  void advanceTo(int generation) {
    current = Math.max(current, generation);
  }

  /** Registers an upload, and returns the idempotent action that ends it. */
  Runnable beginUpload() {
    int generation = current;
    uploadCounts.merge(generation, 1, Integer::sum);
    AtomicBoolean ended = new AtomicBoolean();
    return () -> {
      if (!ended.getAndSet(true)) {
        uploadCounts.computeIfPresent(generation, (_, count) -> count == 1 ? null : count - 1);
      }
    };
  }

  /** Returns the lowest generation that an open upload may have written, or null without one. */
  @Nullable Integer getLowestInUse() {
    return uploadCounts.isEmpty() ? null : uploadCounts.firstKey();
  }
}
