package dev.tessera.loadtest.data;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A log-normal distribution of object sizes, clamped to a range.
 *
 * @param sigma the standard deviation of the natural logarithm of the size; 0 for one size
 */
public record SizeDistribution(int minBytes, int medianBytes, int maxBytes, double sigma) {
  /** Below this size, two versions of an object could have the same body. */
  private static final int MIN_BYTES = 8;

  private static final int MAX_BYTES = 256 * 1024 * 1024;
  private static final int QUANTILE_COUNT = 4096;
  private static final int SAMPLES_PER_QUANTILE = 32;

  public SizeDistribution {
    if (minBytes < MIN_BYTES
        || medianBytes < minBytes
        || maxBytes < medianBytes
        || maxBytes > MAX_BYTES
        || !(sigma >= 0)) {
      throw new IllegalArgumentException(
          "sizes must satisfy %d <= min=%d <= median=%d <= max=%d <= %d and sigma=%s >= 0"
              .formatted(MIN_BYTES, minBytes, medianBytes, maxBytes, MAX_BYTES, sigma));
    }
  }

  public static SizeDistribution ofSize(int bytes) {
    return new SizeDistribution(bytes, bytes, bytes, 0);
  }

  /**
   * Returns equally likely sizes. {@link Random} is specified, so every JVM gets the same table.
   */
  int[] computeQuantiles() {
    Random random = new Random(0);
    int[] samples =
        IntStream.range(0, QUANTILE_COUNT * SAMPLES_PER_QUANTILE)
            .map(_ ->
                Math.clamp(
                    Math.round(medianBytes * StrictMath.exp(sigma * random.nextGaussian())),
                    minBytes,
                    maxBytes))
            .sorted()
            .toArray();
    return IntStream.range(0, QUANTILE_COUNT)
        .map(index -> samples[index * SAMPLES_PER_QUANTILE + SAMPLES_PER_QUANTILE / 2])
        .toArray();
  }

  public double computeMeanBytes() {
    return Arrays.stream(computeQuantiles()).average().orElseThrow();
  }
}
