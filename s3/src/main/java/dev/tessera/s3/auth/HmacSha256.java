package dev.tessera.s3.auth;

import java.security.InvalidKeyException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes HMAC-SHA256 with one {@link Mac} per thread, because creating one costs much more. */
public final class HmacSha256 {
  private static final String ALGORITHM = "HmacSHA256";
  private static final ThreadLocal<HmacSha256> INSTANCES = ThreadLocal.withInitial(HmacSha256::new);

  private byte[] currentKey = new byte[1];
  private final Mac mac = SigningKey.createMac(ALGORITHM, currentKey);

  private HmacSha256() {}

  /** Returns the code of {@code message}. The caller must never change {@code key}. */
  public static byte[] computeCode(byte[] key, byte[] message) {
    return computeCode(key, message, message.length);
  }

  static byte[] computeCode(byte[] key, byte[] message, int length) {
    Mac mac = INSTANCES.get().selectKey(key);
    mac.update(message, 0, length);
    return mac.doFinal();
  }

  @SuppressWarnings("ReferenceEquality") // Equal keys only cost another initialization.
  private Mac selectKey(byte[] key) {
    if (key != currentKey) {
      try {
        mac.init(new SecretKeySpec(key, ALGORITHM));
      } catch (InvalidKeyException e) {
        throw new IllegalStateException(e);
      }
      currentKey = key;
    }
    return mac;
  }
}
