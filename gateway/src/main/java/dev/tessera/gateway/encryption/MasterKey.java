package dev.tessera.gateway.encryption;

import dev.tessera.protocol.object.WrappedKey;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** A key that wraps the data keys of SSE-S3. Only gateways and the operator have it. */
public final class MasterKey {
  private final byte[] bytes;
  private final int id;
  private final SecretKey wrappingKey;

  MasterKey(byte[] bytes) {
    this.bytes = bytes;
    // The set bit excludes WrappedKey.CUSTOMER_KEY_ID.
    id = ByteBuffer.wrap(Primitives.deriveKey(bytes, "tessera master key ID")).getInt() >>> 1 | 1;
    wrappingKey = new SecretKeySpec(Primitives.deriveKey(bytes, "tessera master key wrap"), "AES");
  }

  public static MasterKey generate() {
    return new MasterKey(Primitives.generateBytes(Primitives.KEY_BYTES));
  }

  /** Returns {@code id} as messages and the key file show it. */
  public static String formatId(int id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Returns a hash of the key, which is no secret. */
  public int getId() {
    return id;
  }

  public WrappedKey wrapKey(DataKey key) {
    return new WrappedKey(KeyWrapper.KW.wrapBytes(wrappingKey, key.getBytes()), id);
  }

  /** Throws {@link IllegalStateException} unless this key has wrapped {@code wrapped}. */
  public DataKey unwrapKey(WrappedKey wrapped) {
    byte[] unwrapped = KeyWrapper.KW.unwrapBytes(wrappingKey, wrapped.bytes());
    if (unwrapped == null) {
      throw new IllegalStateException(
          "A data key is damaged, or was not wrapped by masterKeyId=" + formatId(id));
    }
    return new DataKey(unwrapped);
  }

  String encodeSecret() {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
