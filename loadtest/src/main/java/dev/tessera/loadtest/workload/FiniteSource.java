package dev.tessera.loadtest.workload;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the requests numbered from 0 to {@code count - 1}, until one fails. Event loops may
 * share one instance.
 */
public class FiniteSource implements RequestSource {
  private final int count;
  private final IntFunction<@Nullable Request> factory;
  private final AtomicInteger nextIndex = new AtomicInteger();

  FiniteSource(int count, IntFunction<@Nullable Request> factory) {
    this.count = count;
    this.factory = factory;
  }

  public static FiniteSource of(Request request) {
    return new FiniteSource(1, _ -> request);
  }

  /** Writes the initial objects, scattered over the prefixes as independent users would. */
  public static FiniteSource createPreload(DataSet dataSet) {
    int count = dataSet.getSpec().initialCount();
    Permutation order = new Permutation(count);
    return new FiniteSource(
        count,
        index ->
            WriteRequest.tryCreate(dataSet, Operation.PUT, dataSet.getKey(order.apply(index))));
  }

  /** Reads every key that was ever used. */
  public static FiniteSource createFullRead(DataSet dataSet) {
    return new FiniteSource(
        dataSet.getKeyCount(),
        ordinal ->
            new ReadRequest(
                dataSet, Operation.GET, dataSet.getKey(ordinal), ReadRequest.UNCONDITIONAL));
  }

  /** Deletes every object with DeleteObjects. */
  public static FiniteSource createFullDelete(DataSet dataSet) {
    int keyCount = dataSet.getKeyCount();
    int batchSize = DeleteObjectsRequest.MAX_KEY_COUNT;
    return new FiniteSource(
        Math.ceilDiv(keyCount, batchSize),
        index ->
            DeleteObjectsRequest.tryCreate(
                dataSet,
                IntStream.range(index * batchSize, Math.min(keyCount, (index + 1) * batchSize))
                    .map(dataSet::getKey)));
  }

  @Override
  public @Nullable Request createRequest() {
    int index = isExhausted() ? count : nextIndex.getAndIncrement();
    return index < count ? factory.apply(index) : null;
  }

  @Override
  public void onFailure() {
    nextIndex.set(count);
  }

  @Override
  public boolean isExhausted() {
    return nextIndex.get() >= count;
  }
}
