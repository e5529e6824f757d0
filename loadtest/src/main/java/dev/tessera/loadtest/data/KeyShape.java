package dev.tessera.loadtest.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.client.ByteText;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * The form of the names below a data set's root. Within a prefix, names sort in the order of their
 * indexes. The parsing methods take UTF-8 bytes as ISO 8859-1 text, in which a name begins at
 * {@code start}; they may return any value or throw for a malformed name.
 */
public enum KeyShape {
  /** {@code 3fa94c01/IMG_00000017.jpg}. */
  PHOTO {
    private static final String STEM = "IMG_";
    private static final String EXTENSION = ".jpg";
    private static final int NUMBER_OFFSET = DIGIT_COUNT + 1 + STEM.length();

    @Override
    String formatFileName(int prefixIndex, int indexInPrefix, int keysPerPrefix) {
      return STEM + formatNumber(indexInPrefix) + EXTENSION;
    }

    @Override
    int parseIndexInPrefix(CharSequence text, int start, int keysPerPrefix) {
      return parseNumber(text, start + NUMBER_OFFSET, DIGIT_COUNT);
    }

    @Override
    boolean matchesName(
        CharSequence text,
        int start,
        int end,
        int prefixIndex,
        int indexInPrefix,
        int keysPerPrefix) {
      return end == start + NUMBER_OFFSET + DIGIT_COUNT + EXTENSION.length()
          && ByteText.hasTextAt(text, start + DIGIT_COUNT, "/" + STEM)
          && ByteText.hasTextAt(text, end - EXTENSION.length(), EXTENSION);
    }
  },

  /** {@code 3fa94c01/7c9e6679-7425-40de-944b-e07fc1f90ae7}, spread evenly over all UUIDs. */
  UUID {
    @Override
    String formatFileName(int prefixIndex, int indexInPrefix, int keysPerPrefix) {
      long stride = computeStride(keysPerPrefix);
      long seed = Content.hash(prefixIndex, indexInPrefix);
      long firstGroup = indexInPrefix * stride + Math.floorMod(seed, stride);
      long high = firstGroup << Integer.SIZE | (Content.hash(seed, 1) & 0xFFFF0FFFL) | 0x4000;
      return new UUID(high, Content.hash(seed, 2) >>> 2 | Long.MIN_VALUE).toString();
    }

    @Override
    int parseIndexInPrefix(CharSequence text, int start, int keysPerPrefix) {
      int groupStart = start + DIGIT_COUNT + 1;
      long firstGroup = HexFormat.fromHexDigitsToLong(text, groupStart, groupStart + DIGIT_COUNT);
      return (int) (firstGroup / computeStride(keysPerPrefix));
    }

    private static long computeStride(int keysPerPrefix) {
      return (1L << Integer.SIZE) / keysPerPrefix;
    }
  },

  /** {@code 3fa94c01/originals/2024/07/19/00000017 TITLE.heic}, with a long non-ASCII title. */
  DATED {
    private static final int FIRST_YEAR = 2018;
    private static final int PREFIXES_PER_USER = 8 * 12;
    private static final String INFIX = "originals/";
    private static final int YEAR_OFFSET = DIGIT_COUNT + 1 + INFIX.length();
    private static final List<String> TITLES =
        List.of(
            "夏の家族旅行（北海道・富良野）",
            "Überraschungsfeier für Großmutter",
            "Отпуск на Чёрном море, день второй",
            "aniversário da Conceição + amigos",
            "제주도 여행 100% 추억 🌅",
            "Γάμος στη Θεσσαλονίκη #2",
            "رحلة إلى الإسكندرية");

    @Override
    String formatPrefix(int prefixIndex) {
      int monthIndex = prefixIndex % PREFIXES_PER_USER;
      return super.formatPrefix(prefixIndex / PREFIXES_PER_USER)
          + INFIX
          + (FIRST_YEAR + monthIndex / 12)
          + formatDatePart(monthIndex % 12 + 1)
          + formatDatePart(Math.floorMod(Content.hash(prefixIndex, 1), 28) + 1)
          + "/";
    }

    @Override
    String formatFileName(int prefixIndex, int indexInPrefix, int keysPerPrefix) {
      long seed = Content.hash(prefixIndex, indexInPrefix);
      return formatNumber(indexInPrefix)
          + (" " + drawTitle(seed, 1) + " – " + drawTitle(seed, 2) + " – " + drawTitle(seed, 3))
          + ".heic";
    }

    @Override
    int parsePrefixIndex(CharSequence text, int start) {
      int yearIndex = parseNumber(text, start + YEAR_OFFSET, 4) - FIRST_YEAR;
      int month = parseNumber(text, start + YEAR_OFFSET + "YYYY/".length(), 2);
      return super.parsePrefixIndex(text, start) * PREFIXES_PER_USER + yearIndex * 12 + month - 1;
    }

    @Override
    int parseIndexInPrefix(CharSequence text, int start, int keysPerPrefix) {
      return parseNumber(text, start + YEAR_OFFSET + "YYYY/MM/DD/".length(), DIGIT_COUNT);
    }

    private static String formatDatePart(int value) {
      return (value < 10 ? "/0" : "/") + value;
    }

    private static String drawTitle(long seed, int index) {
      return TITLES.get(Math.floorMod(Content.hash(seed, index), TITLES.size()));
    }
  };

  private static final int DIGIT_COUNT = 8;

  /** Scatters consecutive prefixes over the key space. */
  private static final int PREFIX_MULTIPLIER = 0x9E3779B1;

  private static final int PREFIX_MULTIPLIER_INVERSE = 0x0E8B2F51;

  /** Returns the prefix with its final slash. */
  String formatPrefix(int prefixIndex) {
    return HexFormat.of().toHexDigits(prefixIndex * PREFIX_MULTIPLIER) + "/";
  }

  abstract String formatFileName(int prefixIndex, int indexInPrefix, int keysPerPrefix);

  int parsePrefixIndex(CharSequence text, int start) {
    return HexFormat.fromHexDigits(text, start, start + DIGIT_COUNT) * PREFIX_MULTIPLIER_INVERSE;
  }

  abstract int parseIndexInPrefix(CharSequence text, int start, int keysPerPrefix);

  /** Returns whether {@code text[start, end)} is the name of the indexes parsed from it. */
  boolean matchesName(
      CharSequence text,
      int start,
      int end,
      int prefixIndex,
      int indexInPrefix,
      int keysPerPrefix) {
    String name =
        formatPrefix(prefixIndex) + formatFileName(prefixIndex, indexInPrefix, keysPerPrefix);
    String expected = new String(name.getBytes(UTF_8), ISO_8859_1);
    return end - start == expected.length() && ByteText.hasTextAt(text, start, expected);
  }

  private static String formatNumber(int number) {
    return Integer.toString(Catalog.MAX_KEYS_PER_PREFIX + number).substring(1);
  }

  private static int parseNumber(CharSequence text, int start, int digitCount) {
    return Integer.parseUnsignedInt(text, start, start + digitCount, 10);
  }
}
