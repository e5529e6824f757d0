package dev.tessera.rpc.batch;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the requests of one event loop to the cluster. Another thread samples the counts. */
public final class RequestMeter {
  private final AtomicLong startCount = new AtomicLong();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger peakPendingCount = new AtomicInteger();

  private final Runnable peakListener;

  /** {@code peakListener} runs on the event loop whenever its peak rises. */
  RequestMeter(Runnable peakListener) {
    this.peakListener = peakListener;
  }

  public void recordStart() {
    startCount.setOpaque(startCount.getPlain() + 1);
    int count = pendingCount.getPlain() + 1;
    pendingCount.setOpaque(count);
    if (count > peakPendingCount.getOpaque()) {
      peakPendingCount.setOpaque(count);
      peakListener.run();
    }
  }

  public void recordEnd() {
    int count = pendingCount.getPlain() - 1;
    if (count < 0) {
      throw new IllegalStateException("A request has ended twice: pendingCount=" + count);
    }
    pendingCount.setOpaque(count);
  }

  long getStartCount() {
    return startCount.getOpaque();
  }

  int getPendingCount() {
    return pendingCount.getOpaque();
  }

  /** Returns the highest number of pending requests since the previous call. */
  int takePeakPendingCount() {
    return peakPendingCount.getAndSet(pendingCount.getOpaque());
  }
}
