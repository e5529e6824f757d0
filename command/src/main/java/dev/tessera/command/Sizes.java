package dev.tessera.command;

import java.util.Locale;

/** Formats byte counts. */
public final class Sizes {
  private Sizes() {}

  /** Returns {@code byteCount} with a binary unit, such as {@code 1.5 GiB}. */
  public static String format(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %ciB",
        Math.scalb((double) byteCount, -10 * exponent),
        "KMGTPE".charAt(exponent - 1));
  }
}
