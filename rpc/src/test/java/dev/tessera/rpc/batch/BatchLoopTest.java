package dev.tessera.rpc.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchLoopTest {
  private static final BatchPolicy POLICY =
      new FixedBatchPolicy(2_000_000, /* areCallsCheap= */ false);

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final BatchLoop shared = BatchLoop.createShared(scheduler, POLICY, metrics);
  private final List<Long> readMillis = new ArrayList<>();
  private final List<Long> writeMillis = new ArrayList<>();

  @Test
  void flushesAllQueuesTogetherAndWritesLessOften() {
    BatchQueue<Empty> reads = createQueue(shared, false, readMillis);
    BatchQueue<Empty> writes = createQueue(shared, true, writeMillis);
    for (int count = 0; count < 12; count++) {
      shared.submitTask(() -> reads.add(Empty.INSTANCE));
      shared.submitTask(() -> writes.add(Empty.INSTANCE));
      scheduler.advanceClock(1);
    }
    scheduler.advanceClock(100);

    assertThat(readMillis).containsExactly(0L, 2L, 4L, 6L, 8L, 10L, 12L);
    assertThat(writeMillis).containsExactly(4L, 10L, 16L);
  }

  @Test
  void doesNotDelayTheFirstReadAfterAnEmptyFlush() {
    BatchQueue<Empty> reads = createQueue(shared, false, readMillis);
    for (int count = 0; count < 3; count++) {
      shared.submitTask(() -> reads.add(Empty.INSTANCE));
      scheduler.advanceClock(5);
    }
    assertThat(readMillis).containsExactly(0L, 5L, 10L);
  }

  @Test
  void neverDelaysOnALocalLoop() {
    BatchLoop local = BatchLoop.createLocal(scheduler, POLICY, metrics);
    BatchQueue<Empty> writes = createQueue(local, true, writeMillis);
    for (int count = 0; count < 3; count++) {
      local.submitTask(() -> writes.add(Empty.INSTANCE));
      scheduler.advanceClock(1);
    }
    assertThat(writeMillis).containsExactly(0L, 1L, 2L);
  }

  @Test
  void sendsWhatASenderAddsInTheSameFlush() {
    BatchQueue<Empty> second = createQueue(shared, false, readMillis);
    BatchQueue<Empty> first =
        new BatchQueue<>(
            shared,
            new BatchQueue.Kind("first", false, 100, 1),
            _ -> 1,
            batch -> {
              batch.forEach(second::add);
              return completedFuture(Empty.INSTANCE);
            });
    shared.submitTask(() -> first.add(Empty.INSTANCE));
    scheduler.advanceClock(10);
    assertThat(readMillis).containsExactly(0L);
  }

  /** Each caller waits for its result, so an item that no flush takes would block it for good. */
  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void losesNoItemOfConcurrentCallers(long delayNanos) throws Exception {
    EventLoopGroup group = EventLoops.createGroup("batch", 1);
    try {
      BatchLoop loop =
          BatchLoop.createShared(
              new NettyScheduler(group.next()), new FixedBatchPolicy(delayNanos, false), metrics);
      BatchQueue<CompletableFuture<Empty>> queue =
          new BatchQueue<>(
              loop,
              new BatchQueue.Kind("test", true, 100, 1),
              _ -> 1,
              batch -> {
                batch.forEach(item -> item.complete(Empty.INSTANCE));
                return completedFuture(Empty.INSTANCE);
              });
      Runnable caller =
          () -> {
            for (int count = 0; count < 2_000; count++) {
              CompletableFuture<Empty> item = new CompletableFuture<>();
              loop.submitTask(() -> queue.add(item));
              item.join();
            }
          };
      CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(caller, Thread::startVirtualThread))
                  .limit(3)
                  .toArray(CompletableFuture<?>[]::new))
          .get(60, TimeUnit.SECONDS);
      assertThat(metrics.counter("tessera.batch.items", "queue", "test").count()).isEqualTo(6_000);
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private BatchQueue<Empty> createQueue(BatchLoop loop, boolean hasWrites, List<Long> sendMillis) {
    return new BatchQueue<>(
        loop,
        new BatchQueue.Kind("test", hasWrites, 100, 1),
        _ -> 1,
        _ -> {
          sendMillis.add(scheduler.getMillis());
          return completedFuture(Empty.INSTANCE);
        });
  }
}
