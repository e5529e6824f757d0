package dev.tessera.metadata.leader;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Measures a leader's request rates, and samples the written keys, in windows of about a second.
 */
final class LoadMeter {
  private static final int SAMPLE_SIZE = 128;

  /**
   * The load of one window.
   *
   * @param writeMillis the mean time from a write request's arrival to its result
   * @param writtenKeys a uniform sample in key order
   */
  record Window(
      int writesPerSecond, int readsPerSecond, long writeMillis, List<ObjectKey> writtenKeys) {
    static final Window IDLE = new Window(0, 0, 0, List.of());
  }

  private final RandomGenerator random;
  private final List<ObjectKey> sample = new ArrayList<>();
  private long windowStartMillis;
  private long writeCount;
  private long readCount;
  private long requestCount;
  private long totalRequestMillis;
  private volatile Window lastWindow = Window.IDLE;

  LoadMeter(RandomGenerator random, long nowMillis) {
    this.random = random;
    this.windowStartMillis = nowMillis;
  }

  /** Callable from any thread. */
  Window getLastWindow() {
    return lastWindow;
  }

  void recordWrites(List<WriteRequest> requests) {
    for (WriteRequest request : requests) {
      for (Mutation mutation : request.mutations()) {
        long index = random.nextLong(++writeCount);
        if (sample.size() < SAMPLE_SIZE) {
          sample.add(mutation.key());
        } else if (index < SAMPLE_SIZE) {
          sample.set((int) index, mutation.key());
        }
      }
    }
  }

  void recordWriteLatency(long millis) {
    requestCount++;
    totalRequestMillis += millis;
  }

  void recordReads(int count) {
    readCount += count;
  }

  void closeWindow(long nowMillis) {
    long durationMillis = Math.max(1, nowMillis - windowStartMillis);
    lastWindow =
        new Window(
            (int) (1000 * writeCount / durationMillis),
            (int) (1000 * readCount / durationMillis),
            totalRequestMillis / Math.max(1, requestCount),
            sample.stream().sorted().toList());
    requestCount = 0;
    totalRequestMillis = 0;
    windowStartMillis = nowMillis;
    writeCount = 0;
    readCount = 0;
    sample.clear();
  }
}
