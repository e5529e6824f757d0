package dev.tessera.protocol.object;

import dev.tessera.rpc.WireVersions;
import java.util.Arrays;

/**
 * The data key of an object or upload, encrypted with AES-KW. Needs {@link #WIRE_VERSION}.
 *
 * @param masterKeyId that of the wrapping master key, or {@link #CUSTOMER_KEY_ID}
 */
public record WrappedKey(byte[] bytes, int masterKeyId) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /** No master key has this ID. */
  public static final int CUSTOMER_KEY_ID = 0;

  public boolean usesCustomerKey() {
    return masterKeyId == CUSTOMER_KEY_ID;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WrappedKey key
        && masterKeyId == key.masterKeyId
        && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
