package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.KeyShape;
import dev.tessera.loadtest.data.SizeDistribution;

/**
 * The fixed properties of a data set.
 *
 * @param root the prefix of every key, with its final slash
 * @param initialCount the number of objects that are preloaded
 * @param maxCount the number of keys beyond which new PUTs become overwrites
 */
public record DataSetSpec(
    String root,
    long seed,
    int initialCount,
    int maxCount,
    int keysPerPrefix,
    NameOrder nameOrder,
    SizeDistribution sizes,
    KeyShape keyShape) {
  public static final int MAX_KEY_COUNT = 1_000_000_000;

  /** The order in which new objects get their names. */
  public enum NameOrder {
    /** Many new prefixes fill at the same time, each in ascending order. */
    INTERLEAVED,
    ASCENDING,
    /** Each new name falls between existing ones, far from its predecessor. */
    RANDOM
  }

  /**
   * Returns the key count at which the objects fill {@code maxLiveBytes}, at least {@code
   * initialCount}.
   */
  public static int computeMaxCount(int initialCount, long maxLiveBytes, SizeDistribution sizes) {
    return Math.max(
        initialCount, (int) Math.min(MAX_KEY_COUNT, maxLiveBytes / sizes.computeMeanBytes()));
  }

  public DataSetSpec(
      String root,
      long seed,
      int initialCount,
      int maxCount,
      int keysPerPrefix,
      NameOrder nameOrder,
      SizeDistribution sizes) {
    this(root, seed, initialCount, maxCount, keysPerPrefix, nameOrder, sizes, KeyShape.PHOTO);
  }

  public DataSetSpec {
    if (!root.matches("([A-Za-z0-9_-][A-Za-z0-9._-]*/)+")) {
      throw new IllegalArgumentException(
          "prefix '" + root + "' may contain only letters, digits, '.', '_', '-' and single '/'");
    }
    if (initialCount < 1 || maxCount < initialCount || maxCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "object count %d must be from 1 to %d".formatted(initialCount, MAX_KEY_COUNT));
    }
    if (keysPerPrefix < 1 || keysPerPrefix > Catalog.MAX_KEYS_PER_PREFIX) {
      throw new IllegalArgumentException(
          "objects per prefix %d must be from 1 to %d"
              .formatted(keysPerPrefix, Catalog.MAX_KEYS_PER_PREFIX));
    }
  }
}
