package dev.tessera.loadtest.data;

import java.util.HexFormat;

/**
 * Maps a key index to its name, and a version of it to its body. A name has the form {@code
 * ROOT/3fa94c01/IMG_00000017.jpg}. Within a prefix, names sort in the order of their indexes;
 * consecutive prefixes are scattered over the key space.
 */
public final class Catalog {
  public static final int UNKNOWN_KEY = -1;
  public static final int MAX_KEYS_PER_PREFIX = 100_000_000;
  private static final int PREFIX_MULTIPLIER = 0x9E3779B1;
  private static final int PREFIX_MULTIPLIER_INVERSE = 0x0E8B2F51;
  private static final int DIGIT_COUNT = 8;
  private static final String INFIX = "/IMG_";
  private static final String SUFFIX = ".jpg";

  private final String root;
  private final int keysPerPrefix;
  private final long sizeSeed;
  private final long contentSeed;
  private final int[] sizes;

  /** Creates a catalog whose names all start with {@code root}, which ends in a slash. */
  public Catalog(String root, int keysPerPrefix, long seed, SizeDistribution sizeDistribution) {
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
    return root + formatPrefixId(key) + "/";
  }

  public String formatName(int key) {
    String digits = Integer.toString(MAX_KEYS_PER_PREFIX + key % keysPerPrefix).substring(1);
    return root + formatPrefixId(key) + INFIX + digits + SUFFIX;
  }

  private String formatPrefixId(int key) {
    return HexFormat.of().toHexDigits(key / keysPerPrefix * PREFIX_MULTIPLIER);
  }

  /** Returns the key whose name is {@code text[start, end)}, or {@link #UNKNOWN_KEY}. */
  public int parseName(String text, int start, int end) {
    int infixIndex = start + root.length() + DIGIT_COUNT;
    int digitsIndex = infixIndex + INFIX.length();
    if (end != digitsIndex + DIGIT_COUNT + SUFFIX.length()
        || !text.startsWith(root, start)
        || !text.startsWith(INFIX, infixIndex)
        || !text.startsWith(SUFFIX, digitsIndex + DIGIT_COUNT)) {
      return UNKNOWN_KEY;
    }
    try {
      int prefixIndex =
          HexFormat.fromHexDigits(text, infixIndex - DIGIT_COUNT, infixIndex)
              * PREFIX_MULTIPLIER_INVERSE;
      int indexInPrefix =
          Integer.parseUnsignedInt(text, digitsIndex, digitsIndex + DIGIT_COUNT, 10);
      long key = Integer.toUnsignedLong(prefixIndex) * keysPerPrefix + indexInPrefix;
      return indexInPrefix < keysPerPrefix && key <= Integer.MAX_VALUE ? (int) key : UNKNOWN_KEY;
    } catch (NumberFormatException e) {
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
