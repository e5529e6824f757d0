package dev.tessera.s3;

/** Parses unsigned decimal numbers, without the signs and non-ASCII digits that Java accepts. */
public final class Decimals {
  private Decimals() {}

  /** Returns the value, at most {@link Long#MAX_VALUE}, or -1 unless the text is only digits. */
  public static long parse(CharSequence text) {
    return parse(text, 0, text.length());
  }

  /** Like {@link #parse(CharSequence)}, for the characters from {@code start} to {@code end}. */
  public static long parse(CharSequence text, int start, int end) {
    long value = start < end ? 0 : -1;
    for (int index = start; index < end; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value > (Long.MAX_VALUE - digit) / 10 ? Long.MAX_VALUE : value * 10 + digit;
    }
    return value;
  }
}
