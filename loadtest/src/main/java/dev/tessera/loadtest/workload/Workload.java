package dev.tessera.loadtest.workload;

/**
 * How operations and keys are drawn.
 *
 * @param skew the Zipf exponent of object popularity; 0 is uniform
 * @param recency the share of reads, overwrites and deletes that go to a recently written key
 * @param readBack the share of writes that are read at once through another gateway
 * @param listPageSize the {@code max-keys} of a LIST
 * @param missing the share of unconditional GETs and HEADs whose name is never written
 */
public record Workload(
    Mix mix, double skew, double recency, double readBack, int listPageSize, double missing) {
  private static final int MAX_LIST_PAGE_SIZE = 1000;

  public Workload(Mix mix, double skew, double recency, double readBack, int listPageSize) {
    this(mix, skew, recency, readBack, listPageSize, 0);
  }

  public Workload {
    if (!(skew >= 0 && skew <= 10 && isShare(recency) && isShare(readBack) && isShare(missing))) {
      throw new IllegalArgumentException(
          "skew=%s must be in [0, 10], and recency=%s, readBack=%s and missing=%s in [0, 1]"
              .formatted(skew, recency, readBack, missing));
    }
    if (listPageSize < 1 || listPageSize > MAX_LIST_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "listPageSize=%d must be from 1 to %d".formatted(listPageSize, MAX_LIST_PAGE_SIZE));
    }
  }

  private static boolean isShare(double value) {
    return value >= 0 && value <= 1;
  }
}
