package dev.tessera.rpc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends items in batches, from one scheduler. An item waits while the limit of batches is in
 * flight, or for the {@link BatchPacer}, so batches grow with the load.
 */
public final class BatchQueue<T> {
  /**
   * How a queue forms its batches.
   *
   * @param maxBatchWeight a batch ends with the item that reaches this weight
   * @param busyBatchSize after a batch of this many items, the next waits for {@code
   *     intervalMillis}
   */
  public record Policy(
      int maxBatchesInFlight, int maxBatchWeight, int busyBatchSize, long intervalMillis) {}

  private final Policy policy;
  private final BatchPacer pacer;
  private final ToIntFunction<T> weigher;
  private final Function<List<T>, CompletableFuture<?>> sender;
  private final Queue<T> items = new ArrayDeque<>();
  private long queuedWeight;
  private int batchesInFlight;

  /**
   * Creates an empty queue. The caller bounds the number of items.
   *
   * @param sender returns a future that completes on {@code scheduler} when the batch has left
   *     flight
   */
  public BatchQueue(
      Scheduler scheduler,
      Policy policy,
      ToIntFunction<T> weigher,
      Function<List<T>, CompletableFuture<?>> sender) {
    this.policy = policy;
    this.pacer =
        new BatchPacer(scheduler, policy.busyBatchSize(), policy.intervalMillis(), this::sendBatch);
    this.weigher = weigher;
    this.sender = sender;
  }

  public void add(T item) {
    items.add(item);
    queuedWeight += weigher.applyAsInt(item);
    requestSend();
  }

  private boolean canSend() {
    return batchesInFlight < policy.maxBatchesInFlight() && !items.isEmpty();
  }

  private void requestSend() {
    if (canSend()) {
      pacer.requestSend(queuedWeight >= policy.maxBatchWeight());
    }
  }

  private void sendBatch() {
    if (!canSend()) {
      return;
    }
    List<T> batch = new ArrayList<>(Math.min(items.size(), policy.maxBatchWeight()));
    int weight = 0;
    while (weight < policy.maxBatchWeight() && !items.isEmpty()) {
      batch.add(items.remove());
      weight += weigher.applyAsInt(batch.getLast());
    }
    queuedWeight -= weight;
    pacer.recordBatch(batch.size());
    batchesInFlight++;
    sender
        .apply(batch)
        .whenComplete((_, _) -> {
          batchesInFlight--;
          requestSend();
        });
    requestSend();
  }
}
