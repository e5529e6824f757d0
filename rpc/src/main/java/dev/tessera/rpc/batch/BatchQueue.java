package dev.tessera.rpc.batch;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends items in batches at the flushes of a {@link BatchLoop}, to whose scheduler it is confined.
 * An item also waits while too much is in flight, so batches grow with the load.
 */
public final class BatchQueue<T> {
  /** With this many in flight, only full batches leave. A round trip spans fewer flushes. */
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  /**
   * What a queue carries.
   *
   * @param name the tag of its metrics
   * @param hasWrites whether a batch costs its receiver an fsync
   * @param maxBatchWeight a batch ends with the item that reaches this weight; an item that has it
   *     alone is sent alone
   * @param maxFullBatchesInFlight with the weight of this many in flight, any batch waits
   */
  public record Kind(
      String name, boolean hasWrites, int maxBatchWeight, int maxFullBatchesInFlight) {}

  private final BatchLoop loop;
  private final Kind kind;
  private final ToIntFunction<T> weigher;
  private final Function<List<T>, CompletableFuture<?>> sender;
  private final Counter batchCounter;
  private final Counter itemCounter;
  private final Deque<T> items = new ArrayDeque<>();
  private long queuedWeight;
  private int batchesInFlight;
  private long weightInFlight;
  private int maxFullBatchesInFlight;
  private boolean awaitsFlush;

  /**
   * Creates an empty queue. The caller bounds the number of items.
   *
   * @param sender returns a future that completes on the loop's scheduler when the batch has left
   *     flight
   */
  public BatchQueue(
      BatchLoop loop,
      Kind kind,
      ToIntFunction<T> weigher,
      Function<List<T>, CompletableFuture<?>> sender) {
    this.loop = loop;
    this.kind = kind;
    this.maxFullBatchesInFlight = kind.maxFullBatchesInFlight();
    this.weigher = weigher;
    this.sender = sender;
    this.batchCounter = loop.getMetrics().counter("tessera.batch.batches", "queue", kind.name());
    this.itemCounter = loop.getMetrics().counter("tessera.batch.items", "queue", kind.name());
  }

  public void add(T item) {
    items.add(item);
    queuedWeight += weigher.applyAsInt(item);
    requestFlush();
  }

  /** Puts {@code item} before all queued items. */
  public void addFirst(T item) {
    items.addFirst(item);
    queuedWeight += weigher.applyAsInt(item);
    requestFlush();
  }

  /** Removes and returns the items that have not been sent. */
  public List<T> drain() {
    List<T> unsent = List.copyOf(items);
    items.clear();
    queuedWeight = 0;
    return unsent;
  }

  /** Returns whether items wait for a batch in flight, and not only for the next flush. */
  public boolean isBlocked() {
    return !items.isEmpty() && !canSend();
  }

  /** Replaces that limit of the kind, from the end of the next batch in flight. */
  public void setMaxFullBatchesInFlight(int limit) {
    maxFullBatchesInFlight = limit;
  }

  void sendBatches() {
    try {
      while (canSend()) {
        sendBatch();
      }
    } finally {
      awaitsFlush = false;
    }
  }

  private boolean canSend() {
    return !items.isEmpty()
        && (batchesInFlight < MAX_BATCHES_IN_FLIGHT || queuedWeight >= kind.maxBatchWeight())
        && weightInFlight < (long) maxFullBatchesInFlight * kind.maxBatchWeight();
  }

  private void requestFlush() {
    if (!awaitsFlush && canSend()) {
      awaitsFlush = true;
      loop.addReadyQueue(this, kind.hasWrites());
    }
  }

  private void sendBatch() {
    List<T> batch = new ArrayList<>(Math.min(items.size(), kind.maxBatchWeight()));
    int weight = 0;
    while (weight < kind.maxBatchWeight() && !items.isEmpty()) {
      int itemWeight = weigher.applyAsInt(items.element());
      if (itemWeight >= kind.maxBatchWeight() && !batch.isEmpty()) {
        break;
      }
      batch.add(items.remove());
      weight += itemWeight;
    }
    queuedWeight -= weight;
    batchCounter.increment();
    itemCounter.increment(batch.size());
    // An oversized item counts as one full batch.
    int batchWeight = Math.min(weight, kind.maxBatchWeight());
    CompletableFuture<?> flight = sender.apply(batch);
    batchesInFlight++;
    weightInFlight += batchWeight;
    flight.whenComplete((_, _) -> {
      batchesInFlight--;
      weightInFlight -= batchWeight;
      requestFlush();
    });
  }
}
