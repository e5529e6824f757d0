package dev.tessera.rpc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends items in batches, from one scheduler. An item leaves at the end of the current loop
 * iteration if fewer than the limit of batches are in flight. Otherwise it waits, so batches grow
 * with the load.
 */
public final class BatchQueue<T> {
  private final Scheduler scheduler;
  private final int maxBatchesInFlight;
  private final int maxBatchWeight;
  private final ToIntFunction<T> weigher;
  private final Function<List<T>, CompletableFuture<?>> sender;
  private final Queue<T> items = new ArrayDeque<>();
  private int batchesInFlight;
  private boolean flushScheduled;

  /**
   * Creates an empty queue. The caller bounds the number of items.
   *
   * @param maxBatchWeight a batch ends with the item that reaches this weight
   * @param sender returns a future that completes on {@code scheduler} when the batch has left
   *     flight
   */
  public BatchQueue(
      Scheduler scheduler,
      int maxBatchesInFlight,
      int maxBatchWeight,
      ToIntFunction<T> weigher,
      Function<List<T>, CompletableFuture<?>> sender) {
    this.scheduler = scheduler;
    this.maxBatchesInFlight = maxBatchesInFlight;
    this.maxBatchWeight = maxBatchWeight;
    this.weigher = weigher;
    this.sender = sender;
  }

  public void add(T item) {
    items.add(item);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled && batchesInFlight < maxBatchesInFlight && !items.isEmpty()) {
      flushScheduled = true;
      scheduler.execute(this::flush);
    }
  }

  private void flush() {
    List<T> batch = new ArrayList<>(Math.min(items.size(), maxBatchWeight));
    for (int weight = 0;
        weight < maxBatchWeight && !items.isEmpty();
        weight += weigher.applyAsInt(batch.getLast())) {
      batch.add(items.remove());
    }
    flushScheduled = false;
    batchesInFlight++;
    sender
        .apply(batch)
        .whenComplete((_, _) -> {
          batchesInFlight--;
          scheduleFlush();
        });
    scheduleFlush();
  }
}
