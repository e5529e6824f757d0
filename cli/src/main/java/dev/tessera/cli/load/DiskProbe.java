package dev.tessera.cli.load;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Times small synchronized writes to the disk that the nodes of a local cluster share. A stall of
 * that disk delays every replica at once, whatever the injected fault is.
 */
final class DiskProbe {
  private static final int BLOCK_BYTES = 4096;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final CompletableFuture<Double> longestMillis;
  private volatile boolean stopped;

  /** Starts writing to a temporary file in {@code directory}. */
  DiskProbe(Path directory) {
    longestMillis =
        CompletableFuture.supplyAsync(
            () -> timeWrites(directory.resolve("disk-probe")),
            Thread.ofPlatform().name("disk-probe").daemon()::start);
  }

  /** Stops the probe, and returns the duration of its slowest write. */
  double stopAndGetLongestMillis() {
    stopped = true;
    return longestMillis.join();
  }

  private double timeWrites(Path path) {
    long longestNanos = 0;
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE, DELETE_ON_CLOSE)) {
      do {
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
        file.force(false);
        longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
        LockSupport.parkNanos(PAUSE_NANOS);
      } while (!stopped);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return longestNanos / 1e6;
  }
}
