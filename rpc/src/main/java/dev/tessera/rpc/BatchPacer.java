package dev.tessera.rpc;

/**
 * Decides when a queue sends. A batch leaves at the end of the current loop iteration, unless its
 * {@link Pacing} makes it collect entries for a short interval. A lone client never waits.
 */
public final class BatchPacer {
  /**
   * After a batch of {@code busyBatchSize} entries, the next waits for {@code intervalMillis}. That
   * pays where a batch costs an fsync, and not for reads (journal/gateway-cpu.md).
   *
   * @param tickMillis with a pacing level above 0, batches instead leave at multiples of this times
   *     that level, so that those of all event loops reach their receiver together
   */
  public record Pacing(int busyBatchSize, long intervalMillis, long tickMillis) {
    public static final Pacing READS = new Pacing(Integer.MAX_VALUE, 0, 0);
    public static final long WRITE_TICK_MILLIS = 5;
  }

  private final Scheduler scheduler;
  private final Pacing pacing;
  private final Runnable sendBatches;
  private long nextSendMillis = Long.MIN_VALUE;
  private boolean flushScheduled;
  private boolean timerScheduled;

  public BatchPacer(Scheduler scheduler, Pacing pacing, Runnable sendBatches) {
    this.scheduler = scheduler;
    this.pacing = pacing;
    this.sendBatches = sendBatches;
  }

  /**
   * Arranges a call of {@code sendBatches}: at once if a batch is {@code full}, at the next
   * multiple of {@code tickMillis} if that is not 0, and otherwise after the interval.
   */
  public void requestSend(boolean full, long tickMillis) {
    if (flushScheduled || (timerScheduled && !full)) {
      return;
    }
    long nowMillis = scheduler.getMillis();
    if (full || (tickMillis == 0 && nowMillis >= nextSendMillis)) {
      flushScheduled = true;
      scheduler.execute(() -> {
        flushScheduled = false;
        sendBatches.run();
      });
      return;
    }
    timerScheduled = true;
    if (tickMillis > 0) {
      scheduler.scheduleAtTick(tickMillis, this::handleTimer);
    } else {
      scheduler.schedule(nextSendMillis - nowMillis, this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    sendBatches.run();
  }

  public void recordBatch(int size) {
    nextSendMillis =
        size < pacing.busyBatchSize()
            ? Long.MIN_VALUE
            : scheduler.getMillis() + pacing.intervalMillis();
  }
}
