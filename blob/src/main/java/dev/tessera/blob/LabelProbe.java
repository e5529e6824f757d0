package dev.tessera.blob;

import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.disk.ResourceExhaustion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Raises the generation in a disk's label once a second, on a thread of its own. That shows whether
 * the disk is mounted, accepts writes and responds.
 */
final class LabelProbe implements AutoCloseable {
  private static final long PERIOD_MILLIS = 1_000;

  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread;
  private volatile DiskLabel label;
  private volatile long lastSuccessNanos = System.nanoTime();

  /** {@code directory} has {@code label}. The first failure ends the probes. */
  LabelProbe(Path directory, DiskLabel label, Consumer<Throwable> failureHandler) {
    this.label = label;
    thread =
        Thread.ofPlatform()
            .name("blob-probe")
            .daemon()
            .start(() -> repeatProbes(directory, failureHandler));
  }

  private void repeatProbes(Path directory, Consumer<Throwable> failureHandler) {
    try {
      while (!closed.await(PERIOD_MILLIS, TimeUnit.MILLISECONDS)) {
        probeDisk(directory);
      }
    } catch (IOException | InterruptedException failure) {
      failureHandler.accept(failure);
    }
  }

  private void probeDisk(Path directory) throws IOException {
    try {
      label = label.writeSuccessor(directory);
    } catch (IOException failure) {
      if (!ResourceExhaustion.isCauseOf(failure)) {
        throw failure;
      }
    }
    lastSuccessNanos = System.nanoTime();
  }

  /** Returns the generation that is durable on the disk. */
  long getGeneration() {
    return label.generation();
  }

  /** Returns for how long the running probe has waited for the disk. */
  long getDelayMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastSuccessNanos) - PERIOD_MILLIS;
  }

  @Override
  public void close() {
    closed.countDown();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
