package dev.tessera.metadata.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.UsageRpc.RangeUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeEstimatorTest {
  private static final int OBJECT_COUNT = Integer.getInteger("estimator.objectCount", 200_000);
  private static final int BATCH_SIZE = 1_000;

  @Test
  void countsASmallRangeAndEstimatesALargeOne(@TempDir Path directory) throws IOException {
    try (StoreOptions options = new StoreOptions(64 << 20);
        RocksDbStore store = new RocksDbStore(directory.resolve("state"), options, _ -> {})) {
      TestGroup group = new TestGroup(store);
      writeBatches(group, 20_000, RangeEstimatorTest::createPut);
      assertThat(estimateUsage(store)).isEqualTo(new RangeUsage(20_000, 20_000, true));

      writeBatches(group, OBJECT_COUNT, RangeEstimatorTest::createPut);
      assertEstimate(store, OBJECT_COUNT);

      writeBatches(
          group,
          OBJECT_COUNT / 4,
          index -> new Mutation.DeleteObject(createPut(index).key(), Condition.NONE));
      assertEstimate(store, OBJECT_COUNT - OBJECT_COUNT / 4);
    }
  }

  private static void assertEstimate(KeyValueStore store, long expectedCount) {
    long startNanos = System.nanoTime();
    RangeUsage usage = estimateUsage(store);
    System.out.printf(
        "%s for expectedCount=%d in millis=%d%n",
        usage, expectedCount, (System.nanoTime() - startNanos) / 1_000_000);
    assertThat(usage.isExact()).isFalse();
    assertThat(usage.objectCount()).isCloseTo(expectedCount, withinPercentage(20));
    assertThat(usage.objectBytes()).isEqualTo(usage.objectCount());
  }

  private static RangeUsage estimateUsage(KeyValueStore store) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      return RangeEstimator.estimateUsage(store, snapshot, KeyRange.ofBucket(TestGroup.BUCKET_ID));
    }
  }

  /** The rows of one prefix are five times as long as the others. */
  private static Mutation createPut(int index) {
    String name = "u/%d/%08x".formatted(index * 7919L % 1_009, index * 0x9e3779b1);
    return index % 4 == 0
        ? TestGroup.createPut("logs/" + name + "x".repeat(300), "etag", index)
        : TestGroup.createPut("photos/" + name, "etag", index);
  }

  private static void writeBatches(TestGroup group, int count, IntFunction<Mutation> factory) {
    for (int start = 0; start < count; start += BATCH_SIZE) {
      group.write(
          IntStream.range(start, start + BATCH_SIZE).mapToObj(factory).toArray(Mutation[]::new));
    }
  }
}
