package dev.tessera.loadtest.workload;

/**
 * How operations and keys are drawn.
 *
 * @param skew the Zipf exponent of object popularity; 0 is uniform
 * @param recency the share of reads, overwrites and deletes that go to a recently written key
 * @param readBack the share of writes that are read at once through another gateway
 * @param listPageSize the {@code max-keys} of a LIST
 */
public record Workload(Mix mix, double skew, double recency, double readBack, int listPageSize) {
  public Workload {
    if (!(skew >= 0
        && skew <= 10
        && recency >= 0
        && recency <= 1
        && readBack >= 0
        && readBack <= 1)) {
      throw new IllegalArgumentException(
          "skew=%s must be in [0, 10], and recency=%s and readBack=%s in [0, 1]"
              .formatted(skew, recency, readBack));
    }
  }
}
