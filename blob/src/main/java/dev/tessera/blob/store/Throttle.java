package dev.tessera.blob.store;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Limits the rate of background work that any number of threads share. */
public final class Throttle {
  private long bytesPerSecond;
  private long nextNanos = System.nanoTime();

  /** Ends the waits that were computed with an earlier rate. */
  private CountDownLatch rateChange = new CountDownLatch(1);

  public Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public synchronized long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes effect at once, also for the threads that are waiting. */
  public synchronized void setBytesPerSecond(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    nextNanos = System.nanoTime();
    rateChange.countDown();
    rateChange = new CountDownLatch(1);
  }

  /** Waits until the bytes of all earlier calls fit within the rate. */
  public void acquireBytes(long byteCount) throws InterruptedException {
    long delayNanos;
    CountDownLatch change;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      delayNanos = Math.max(0, nextNanos - nowNanos);
      nextNanos = nowNanos + delayNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
      change = rateChange;
    }
    var _ = change.await(delayNanos, TimeUnit.NANOSECONDS);
  }
}
