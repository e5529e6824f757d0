package dev.tessera.loadtest.data;

import dev.tessera.loadtest.client.ByteText;

/** Maps a key index to its name, and a version of it to its body. */
public final class Catalog {
  public static final int UNKNOWN_KEY = -1;
  public static final int MAX_KEYS_PER_PREFIX = 100_000_000;
  private final String root;
  private final KeyShape shape;
  private final int keysPerPrefix;
  private final long sizeSeed;
  private final long contentSeed;
  private final int[] sizes;

  /** Creates a catalog whose names all start with {@code root}, which ends in a slash. */
  public Catalog(
      String root,
      KeyShape shape,
      int keysPerPrefix,
      long seed,
      SizeDistribution sizeDistribution) {
    this.shape = shape;
    this.root = root;
    this.keysPerPrefix = keysPerPrefix;
    this.sizeSeed = Content.hash(seed, 1);
    this.contentSeed = Content.hash(sizeSeed, root.hashCode());
    this.sizes = sizeDistribution.computeQuantiles();
  }

  public String getRoot() {
    return root;
  }

  public int getKeysPerPrefix() {
    return keysPerPrefix;
  }

  /** Returns the prefix that contains {@code key}, with its final slash. */
  public String formatPrefix(int key) {
    return root + shape.formatPrefix(key / keysPerPrefix);
  }

  public String formatName(int key) {
    int prefixIndex = key / keysPerPrefix;
    return root
        + shape.formatPrefix(prefixIndex)
        + shape.formatFileName(prefixIndex, key % keysPerPrefix, keysPerPrefix);
  }

  /**
   * Returns the key whose name is {@code text[start, end)}, or {@link #UNKNOWN_KEY}. {@code text}
   * holds UTF-8 bytes as ISO 8859-1 characters.
   */
  public int parseName(CharSequence text, int start, int end) {
    if (!ByteText.hasTextAt(text, start, root)) {
      return UNKNOWN_KEY;
    }
    int nameStart = start + root.length();
    try {
      int prefixIndex = shape.parsePrefixIndex(text, nameStart);
      int indexInPrefix = shape.parseIndexInPrefix(text, nameStart, keysPerPrefix);
      long key = Integer.toUnsignedLong(prefixIndex) * keysPerPrefix + indexInPrefix;
      return indexInPrefix >= 0
              && indexInPrefix < keysPerPrefix
              && key <= Integer.MAX_VALUE
              && shape.matchesName(text, nameStart, end, prefixIndex, indexInPrefix, keysPerPrefix)
          ? (int) key
          : UNKNOWN_KEY;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return UNKNOWN_KEY;
    }
  }

  public Content getContent(int key, int version) {
    long id = (long) key << Integer.SIZE | version;
    return new Content(
        Content.hash(contentSeed, id),
        sizes[Math.floorMod(Content.hash(sizeSeed, id), sizes.length)]);
  }
}
