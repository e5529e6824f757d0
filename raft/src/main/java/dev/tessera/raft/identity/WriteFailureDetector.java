package dev.tessera.raft.identity;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Decides that a disk has failed for good, from the write of each generation. Its node could not
 * run a replica, but would send heartbeats, and so would never be replaced. Not thread-safe.
 */
final class WriteFailureDetector {
  /** About a minute, which outlasts a short outage of storage that many nodes share. */
  static final int MAX_FAILURE_COUNT = 60;

  /** A full disk has not failed: it serves reads, and deletions free it. */
  private static final long MIN_USABLE_BYTES = 16 << 20;

  /**
   * Inodes, a quota or file descriptors can run out on all nodes at once, which could then not
   * start again. Java has no codes for these errors.
   */
  private static final Pattern EXHAUSTION_MESSAGE =
      Pattern.compile("No space left on device|Disk quota exceeded|Too many open files");

  private final CompletableFuture<IOException> diskFailure = new CompletableFuture<>();
  private int failureCount;

  void recordSuccess() {
    failureCount = 0;
  }

  void recordFailure(IOException failure, long usableBytes) {
    boolean isExhausted =
        usableBytes < MIN_USABLE_BYTES || EXHAUSTION_MESSAGE.matcher(failure.toString()).find();
    failureCount = isExhausted ? 0 : failureCount + 1;
    if (failureCount >= MAX_FAILURE_COUNT) {
      diskFailure.complete(failure);
    }
  }

  CompletableFuture<IOException> getDiskFailure() {
    return diskFailure;
  }
}
