package dev.tessera.metadata.balance;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WriteRequest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures a leader's request rates in windows of about a second, and samples the requests' keys.
 * Confined to the node's scheduler, except where noted.
 */
public final class LoadMeter {
  /** A shorter sample cannot tell ascending names from random ones. */
  private static final long MIN_SAMPLE_MILLIS = 500;

  /** Enough for a boundary inside a prefix. */
  private static final int MIN_SAMPLED_KEY_COUNT = 400;

  private final Counter readCounter;
  private final Counter writeCounter;
  private final KeySample readKeys = new KeySample();
  private final KeySample writtenKeys = new KeySample();
  private final LongAdder readCount = new LongAdder();
  private volatile List<KeyRange> ranges = List.of();
  private long windowStartMillis;
  private long writeCount;
  private volatile Load rates = Load.ZERO;

  public LoadMeter(MeterRegistry metrics, long nowMillis) {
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
    return new KeyDistribution(listOwnedKeys(readKeys), listOwnedKeys(writtenKeys));
  }

  /** Returns whether {@link #getDistribution} would gain little from further requests. */
  public boolean hasEnoughKeys(long nowMillis) {
    return readKeys.countKeys() + writtenKeys.countKeys() >= MIN_SAMPLED_KEY_COUNT
        && Math.max(readKeys.getSpanMillis(nowMillis), writtenKeys.getSpanMillis(nowMillis))
            >= MIN_SAMPLE_MILLIS;
  }

  public void recordWrites(List<WriteRequest> requests, long nowMillis) {
    for (WriteRequest request : requests) {
      writeCounter.increment(request.mutations().size());
      for (Mutation mutation : request.mutations()) {
        writeCount++;
        writtenKeys.addKey(mutation.key(), nowMillis);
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

  /** Discards the samples if the group has gained a range, which they would underrate. */
  public void setRanges(List<OwnedRange> ownedRanges) {
    List<KeyRange> currentRanges = ownedRanges.stream().map(OwnedRange::range).toList();
    if (!KeyRange.subtractAll(currentRanges, ranges).isEmpty()) {
      readKeys.clear();
      writtenKeys.clear();
    }
    ranges = currentRanges;
  }

  public void closeWindow(long nowMillis) {
    long durationMillis = Math.max(1, nowMillis - windowStartMillis);
    rates = new Load(readCount.sumThenReset(), writeCount).multiply(1000.0 / durationMillis);
    windowStartMillis = nowMillis;
    writeCount = 0;
    readKeys.expireKeys(nowMillis);
    writtenKeys.expireKeys(nowMillis);
  }

  private List<ObjectKey> listOwnedKeys(KeySample sample) {
    List<KeyRange> currentRanges = ranges;
    return sample.listKeys().stream()
        .filter(key -> currentRanges.stream().anyMatch(range -> range.contains(key)))
        .toList();
  }
}
