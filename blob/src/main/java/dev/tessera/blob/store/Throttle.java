package dev.tessera.blob.store;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Limits the rate of background work that any number of threads share. */
public final class Throttle {
  private final long bytesPerSecond;
  private long nextNanos = System.nanoTime();

  public Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the bytes of all earlier calls fit within the rate. */
  public void acquireBytes(long byteCount) throws InterruptedException {
    long delayNanos;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      delayNanos = Math.max(0, nextNanos - nowNanos);
      nextNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
    Thread.sleep(Duration.ofNanos(delayNanos));
  }
}
