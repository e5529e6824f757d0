package dev.tessera.gateway.encryption;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * One of the deterministic AEADs of NIST SP 800-38F. They need no nonce, so one key may wrap any
 * number of values. Thread-safe.
 */
final class KeyWrapper {
  /** RFC 3394, for keys. */
  static final KeyWrapper KW = new KeyWrapper("AES/KW/NoPadding");

  /** RFC 5649, for values of any length. */
  static final KeyWrapper KWP = new KeyWrapper("AES/KWP/NoPadding");

  // The provider keeps the key schedule while a cipher is initialized with the same key.
  private final ThreadLocal<Cipher> ciphers;

  private KeyWrapper(String transformation) {
    ciphers = ThreadLocal.withInitial(() -> Primitives.createCipher(transformation));
  }

  byte[] wrapBytes(SecretKey key, byte[] plaintext) {
    return Primitives.callProvider(() -> transformBytes(Cipher.ENCRYPT_MODE, key, plaintext));
  }

  /** Returns null unless {@code wrapped} is intact and {@code key} has wrapped it. */
  byte @Nullable [] unwrapBytes(SecretKey key, byte[] wrapped) {
    try {
      return transformBytes(Cipher.DECRYPT_MODE, key, wrapped);
    } catch (GeneralSecurityException integrityFailure) {
      return null;
    }
  }

  private byte[] transformBytes(int mode, SecretKey key, byte[] input)
      throws GeneralSecurityException {
    Cipher cipher = ciphers.get();
    cipher.init(mode, key);
    return cipher.doFinal(input);
  }
}
