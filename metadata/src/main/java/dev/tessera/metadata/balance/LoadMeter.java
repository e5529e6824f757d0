package dev.tessera.metadata.balance;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WriteRequest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * Measures a leader's request rates in windows of about a second, and samples the requests' keys.
 * Confined to the node's scheduler, except where noted.
 */
public final class LoadMeter {
  private static final int SAMPLED_WRITES_PER_SECOND = 1_000;

  private final RandomGenerator random;
  private final Counter readCounter;
  private final Counter writeCounter;
  private final KeySample readKeys = new KeySample();
  private final KeySample writtenKeys = new KeySample();
  private final LongAdder readCount = new LongAdder();
  private List<OwnedRange> ranges = List.of();
  private long windowStartMillis;
  private long writeCount;
  private volatile Load rates = Load.ZERO;

  public LoadMeter(RandomGenerator random, MeterRegistry metrics, long nowMillis) {
    this.random = random;
    this.readCounter = metrics.counter("tessera.leader.reads");
    this.writeCounter = metrics.counter("tessera.leader.writes");
    this.windowStartMillis = nowMillis;
  }

  /** Returns the requests per second of the last window. Callable from any thread. */
  public Load getRates() {
    return rates;
  }

  /** Callable from any thread. */
  public KeyDistribution getDistribution() {
    return new KeyDistribution(readKeys.listKeys(), writtenKeys.listKeys());
  }

  public void recordWrites(List<WriteRequest> requests, long nowMillis) {
    double writesPerSecond = rates.writes();
    for (WriteRequest request : requests) {
      writeCounter.increment(request.mutations().size());
      for (Mutation mutation : request.mutations()) {
        writeCount++;
        if (random.nextDouble() * writesPerSecond < SAMPLED_WRITES_PER_SECOND) {
          writtenKeys.addKey(mutation.key(), nowMillis);
        }
      }
    }
  }

  /** Callable from any thread. */
  public void recordReads(int count) {
    readCount.add(count);
    readCounter.increment(count);
  }

  /** Adds a gateway's sample of its reads, cache hits included. Callable from any thread. */
  public void recordReadKeys(List<ObjectKey> keys, long nowMillis) {
    keys.forEach(key -> readKeys.addKey(key, nowMillis));
  }

  /** Discards the samples if they were taken with other ranges. */
  public void setRanges(List<OwnedRange> currentRanges) {
    if (!currentRanges.equals(ranges)) {
      ranges = currentRanges;
      readKeys.clear();
      writtenKeys.clear();
    }
  }

  public void closeWindow(long nowMillis) {
    long durationMillis = Math.max(1, nowMillis - windowStartMillis);
    rates = new Load(readCount.sumThenReset(), writeCount).multiply(1000.0 / durationMillis);
    windowStartMillis = nowMillis;
    writeCount = 0;
    readKeys.expireKeys(nowMillis);
    writtenKeys.expireKeys(nowMillis);
  }
}
