package dev.tessera.protocol.object;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decrypts a {@link Content}. Needs {@link WrappedKey#WIRE_VERSION}.
 *
 * @param parts empty if the data key itself encrypts the content
 */
public record Encryption(WrappedKey key, List<Part> parts) {
  /** The next {@code blobCount} blobs, whose key is derived from the data key and {@code salt}. */
  public record Part(byte[] salt, int blobCount) {}

  /** Returns about the encoded size of {@code encryption}. */
  public static int estimateBytes(@Nullable Encryption encryption) {
    return encryption == null ? 0 : 64 + 24 * encryption.parts.size();
  }

  /** Returns whether both are null, both use a master key, or both use a customer's key. */
  public static boolean hasSameType(@Nullable Encryption first, @Nullable Encryption second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.key.usesCustomerKey() == second.key.usesCustomerKey();
  }
}
