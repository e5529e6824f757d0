package dev.tessera.rpc.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final List<List<Integer>> batches = new ArrayList<>();
  private final List<CompletableFuture<Empty>> results = new ArrayList<>();
  private final BatchQueue<Integer> queue =
      new BatchQueue<>(
          BatchLoop.createLocal(scheduler, FixedBatchPolicy.IDLE, metrics),
          new BatchQueue.Kind("test", /* hasWrites= */ false, 10, 2),
          Integer::intValue,
          batch -> {
            batches.add(batch);
            results.add(new CompletableFuture<>());
            return results.getLast();
          });

  @Test
  void limitsTheWeightInFlight() {
    addItems(1, 2);
    addItems(3, 8, 10, 4);
    assertThat(batches).containsExactly(List.of(1, 2), List.of(3, 8), List.of(10));
    assertThat(queue.isBlocked()).isTrue();

    results.getLast().completeExceptionally(new IllegalStateException());
    assertThat(queue.isBlocked()).isFalse();
    scheduler.advanceClock(0);
    assertThat(batches).endsWith(List.of(4));
  }

  @Test
  void collectsItemsBehindEightBatchesInFlight() {
    for (int count = 0; count < 11; count++) {
      addItems(1);
    }
    assertThat(batches).hasSize(8);

    results.getFirst().complete(Empty.INSTANCE);
    scheduler.advanceClock(0);
    assertThat(batches).hasSize(9).endsWith(List.of(1, 1, 1));
    assertThat(metrics.counter("tessera.batch.batches", "queue", "test").count()).isEqualTo(9);
    assertThat(metrics.counter("tessera.batch.items", "queue", "test").count()).isEqualTo(11);
  }

  @Test
  void sendsAnItemOfFullWeightAlone() {
    addItems(1, 10);
    assertThat(batches).containsExactly(List.of(1), List.of(10));
  }

  @Test
  void sendsNoDrainedItem() {
    queue.add(1);
    queue.addFirst(2);
    assertThat(queue.drain()).containsExactly(2, 1);
    scheduler.advanceClock(0);
    assertThat(batches).isEmpty();
  }

  private void addItems(Integer... weights) {
    List.of(weights).forEach(queue::add);
    scheduler.advanceClock(0);
  }
}
