package dev.tessera.metadata.balance;

import dev.tessera.protocol.ObjectKey;
import java.util.Arrays;
import java.util.Optional;

/**
 * Decides where the balancer may put a range boundary. It avoids the inside of a prefix that ends
 * in a slash, so that a LIST of that prefix stays in one group.
 */
final class SplitPoints {
  private SplitPoints() {}

  /** A position for a boundary, and whether it separates keys with the same parent prefix. */
  record SplitPoint(ObjectKey position, boolean splitsPrefix) {}

  /** Returns the best boundary after {@code previous}, and at or before {@code next}. */
  static SplitPoint findBetween(ObjectKey previous, ObjectKey next) {
    int commonLength = Arrays.mismatch(previous.bytes(), next.bytes());
    return findLongerPrefix(next, commonLength)
        .or(() -> findLongerPrefix(previous, commonLength).map(ObjectKey::getPrefixEnd))
        .map(position -> new SplitPoint(position, false))
        .orElseGet(() -> new SplitPoint(next, true));
  }

  /** Returns the nearest boundary at or before {@code key}. */
  static ObjectKey findBefore(ObjectKey key, boolean maySplitPrefix) {
    return maySplitPrefix ? key : key.getParent();
  }

  /** Returns the shortest prefix above {@code length} bytes that is a bucket or ends in a slash. */
  private static Optional<ObjectKey> findLongerPrefix(ObjectKey key, int length) {
    byte[] bytes = key.bytes();
    for (int end = Math.max(length + 1, ObjectKey.BUCKET_ID_LENGTH); end <= bytes.length; end++) {
      if (end == ObjectKey.BUCKET_ID_LENGTH || bytes[end - 1] == '/') {
        return Optional.of(new ObjectKey(Arrays.copyOf(bytes, end)));
      }
    }
    return Optional.empty();
  }
}
