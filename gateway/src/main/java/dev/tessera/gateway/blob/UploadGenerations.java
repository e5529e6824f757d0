package dev.tessera.gateway.blob;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The generations at which one event loop's open uploads first wrote. */
final class UploadGenerations {
  private final TreeMap<Integer, Integer> uploadCounts = new TreeMap<>();

  /** The open uploads since whose start no blob has been sent. They lease no generation. */
  private final Set<Upload> idleUploads = new LinkedHashSet<>();

  private final AtomicInteger current;

  /** {@code current} never falls, and each write has its value at the time of sending. */
  UploadGenerations(AtomicInteger current) {
    this.current = current;
  }

  /**
   * Covers a write that is sent afterwards, and may belong to any open upload. Only writes advance
   * {@code current}, so a lease of a gateway that writes nothing would never advance.
   */
  void leaseCurrentGeneration() {
    int generation = current.get();
    for (Upload upload : idleUploads) {
      upload.generation = generation;
      uploadCounts.merge(generation, 1, Integer::sum);
    }
    idleUploads.clear();
  }

  /** Registers an upload, and returns the idempotent action that ends it. */
  Runnable beginUpload() {
    Upload upload = new Upload();
    idleUploads.add(upload);
    return upload::end;
  }

  /** Returns the lowest generation that an open upload may have written, or null without one. */
  @Nullable Integer getLowestInUse() {
    return uploadCounts.isEmpty() ? null : uploadCounts.firstKey();
  }

  private final class Upload {
    private @Nullable Integer generation;

    void end() {
      idleUploads.remove(this);
      if (generation != null) {
        uploadCounts.computeIfPresent(generation, (_, count) -> count == 1 ? null : count - 1);
        generation = null;
      }
    }
  }
}
