package dev.tessera.raft.identity;

import dev.tessera.disk.ResourceExhaustion;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Decides that a disk has failed for good, from the write of each generation. Its node could not
 * run a replica, but would send heartbeats, and so would never be replaced. Not thread-safe.
 */
final class WriteFailureDetector {
  /** About a minute, which outlasts a short outage of storage that many nodes share. */
  static final int MAX_FAILURE_COUNT = 60;

  /** A full disk has not failed: it serves reads, and deletions free it. */
  private static final long MIN_USABLE_BYTES = 16 << 20;

  private final CompletableFuture<IOException> diskFailure = new CompletableFuture<>();
  private int failureCount;
  private volatile boolean blocksReplicas;

  void recordSuccess() {
    failureCount = 0;
    blocksReplicas = false;
  }

  void recordFailure(IOException failure, long usableBytes) {
    blocksReplicas = usableBytes >= MIN_USABLE_BYTES && !ResourceExhaustion.isFullDisk(failure);
    boolean isExhausted = usableBytes < MIN_USABLE_BYTES || ResourceExhaustion.isCauseOf(failure);
    failureCount = isExhausted ? 0 : failureCount + 1;
    if (failureCount >= MAX_FAILURE_COUNT) {
      diskFailure.complete(failure);
    }
  }

  /**
   * Returns whether the last generation was not stored although the disk has space. A copy of the
   * disk would then pass as current after later writes. Callable from any thread.
   */
  boolean blocksReplicas() {
    return blocksReplicas;
  }

  CompletableFuture<IOException> getDiskFailure() {
    return diskFailure;
  }
}
