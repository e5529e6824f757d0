package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The grouping of keys by a listing's delimiter. */
public final class CommonPrefixes {
  private CommonPrefixes() {}

  /**
   * Returns {@code key} up to and including the first delimiter after {@code prefix}, or null if
   * there is none.
   */
  public static @Nullable ObjectKey findCommonPrefix(
      ObjectKey key, ObjectKey prefix, byte[] delimiter) {
    if (delimiter.length == 0) {
      return null;
    }
    byte[] bytes = key.bytes();
    for (int start = prefix.bytes().length; start + delimiter.length <= bytes.length; start++) {
      int end = start + delimiter.length;
      if (bytes[start] == delimiter[0]
          && Arrays.equals(bytes, start, end, delimiter, 0, delimiter.length)) {
        return new ObjectKey(Arrays.copyOf(bytes, end));
      }
    }
    return null;
  }
}
