package dev.tessera.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchQueueTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<List<Integer>> batches = new ArrayList<>();
  private final List<CompletableFuture<Empty>> results = new ArrayList<>();

  private int pacingLevel;
  private long nowMillis;

  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getMillis() {
          return nowMillis;
        }

        @Override
        public int getPacingLevel() {
          return pacingLevel;
        }

        @Override
        public Timer schedule(long delayMillis, Runnable task) {
          timers.add(task);
          return () -> timers.remove(task);
        }

        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }
      };

  private BatchQueue<Integer> createQueue(BatchPacer.Pacing pacing) {
    return new BatchQueue<>(
        scheduler,
        new BatchQueue.Policy(1, 2, 10, pacing),
        Integer::intValue,
        batch -> {
          batches.add(batch);
          results.add(new CompletableFuture<>());
          return results.getLast();
        });
  }

  private void addItems(BatchQueue<Integer> queue, Integer... weights) {
    List.of(weights).forEach(queue::add);
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Test
  void sendsOnlyFullBatchesBesideOneInFlight() {
    BatchQueue<Integer> queue = createQueue(BatchPacer.Pacing.READS);
    addItems(queue, 1, 2);
    addItems(queue, 3);
    assertThat(batches).containsExactly(List.of(1, 2));

    addItems(queue, 8, 10, 4);
    assertThat(batches).containsExactly(List.of(1, 2), List.of(3, 8));

    results.getFirst().completeExceptionally(new IllegalStateException());
    runTasks();
    assertThat(batches).endsWith(List.of(10)).hasSize(3);
    assertThat(queue.drain()).containsExactly(4);
  }

  @Test
  void waitsForTheTickOnlyWithAPacingLevel() {
    BatchQueue<Integer> queue = createQueue(new BatchPacer.Pacing(100, 0, 6));
    addItems(queue, 1);
    results.getLast().complete(Empty.INSTANCE);
    pacingLevel = 1;
    addItems(queue, 2);
    addItems(queue, 3);
    assertThat(batches).containsExactly(List.of(1));

    timers.remove().run();
    assertThat(batches).endsWith(List.of(2, 3));
  }

  @ParameterizedTest
  @CsvSource({"1, 15, 1", "1, 2, 0", "0, 15, 0"})
  void delaysReadsOnlyIfPacedAndTheRoundTripIsLong(
      int level, long roundTripMillis, int expectedTimerCount) {
    BatchQueue<Integer> queue = createQueue(BatchPacer.Pacing.READS);
    for (int round = 0; round < 20; round++) {
      addItems(queue, 1);
      nowMillis += roundTripMillis;
      results.getLast().complete(Empty.INSTANCE);
    }
    pacingLevel = level;

    addItems(queue, 2);

    assertThat(timers).hasSize(expectedTimerCount);
    assertThat(queue.drain()).hasSize(expectedTimerCount);
  }

  @Test
  void sendsAnItemOfFullWeightAlone() {
    addItems(createQueue(BatchPacer.Pacing.READS), 1, 10);
    assertThat(batches).containsExactly(List.of(1), List.of(10));
  }

  @Test
  void waitsForTheIntervalOnlyAfterABusyBatch() {
    BatchQueue<Integer> queue = createQueue(new BatchPacer.Pacing(2, 5, 0));
    addItems(queue, 1);
    results.getLast().complete(Empty.INSTANCE);
    addItems(queue, 2, 3);
    results.getLast().complete(Empty.INSTANCE);
    addItems(queue, 4);
    assertThat(batches).containsExactly(List.of(1), List.of(2, 3));

    timers.remove().run();
    assertThat(batches).endsWith(List.of(4));
  }
}
