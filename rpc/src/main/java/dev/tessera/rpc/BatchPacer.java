package dev.tessera.rpc;

/**
 * Decides when a queue sends. A request costs far more CPU than an entry in it, so after a batch
 * that shows concurrent demand the next one collects entries for a short interval. Otherwise a
 * batch leaves at the end of the current loop iteration, and a lone client never waits.
 */
public final class BatchPacer {
  private final Scheduler scheduler;
  private final int busyBatchSize;
  private final long intervalMillis;
  private final Runnable sendBatches;
  private long nextSendMillis = Long.MIN_VALUE;
  private boolean flushScheduled;
  private boolean timerScheduled;

  public BatchPacer(
      Scheduler scheduler, int busyBatchSize, long intervalMillis, Runnable sendBatches) {
    this.scheduler = scheduler;
    this.busyBatchSize = busyBatchSize;
    this.intervalMillis = intervalMillis;
    this.sendBatches = sendBatches;
  }

  /** Arranges a call of {@code sendBatches}; without the interval if a batch is {@code full}. */
  public void requestSend(boolean full) {
    if (flushScheduled || (timerScheduled && !full)) {
      return;
    }
    long nowMillis = scheduler.getMillis();
    if (full || nowMillis >= nextSendMillis) {
      flushScheduled = true;
      scheduler.execute(() -> {
        flushScheduled = false;
        sendBatches.run();
      });
    } else {
      timerScheduled = true;
      scheduler.schedule(
          nextSendMillis - nowMillis,
          () -> {
            timerScheduled = false;
            sendBatches.run();
          });
    }
  }

  public void recordBatch(int size) {
    nextSendMillis = size < busyBatchSize ? Long.MIN_VALUE : scheduler.getMillis() + intervalMillis;
  }
}
