package dev.tessera.gateway.encryption;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.DrbgParameters;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;

/** JCA calls whose algorithms every JDK has, so that a failure is a defect. */
final class Primitives {
  static final int KEY_BYTES = 32;

  /** The default generator has one lock for all threads, and reads a device. */
  private static final ThreadLocal<SecureRandom> GENERATORS =
      ThreadLocal.withInitial(Primitives::createGenerator);

  private static final ThreadLocal<KDF> DERIVATIONS =
      ThreadLocal.withInitial(() -> callProvider(() -> KDF.getInstance("HKDF-SHA256")));

  /** A call of a JCA provider. */
  interface ProviderCall<T> {
    T call() throws GeneralSecurityException;
  }

  private Primitives() {}

  static <T> T callProvider(ProviderCall<T> call) {
    try {
      return call.call();
    } catch (GeneralSecurityException defect) {
      throw new IllegalStateException("A JCA call failed", defect);
    }
  }

  static Cipher createCipher(String transformation) {
    return callProvider(() -> Cipher.getInstance(transformation));
  }

  /** Without parameters, a DRBG has a security strength of 128 bits, which is less than a key. */
  static SecureRandom createGenerator() {
    return callProvider(() ->
        SecureRandom.getInstance(
            "DRBG",
            DrbgParameters.instantiation(
                Byte.SIZE * KEY_BYTES, DrbgParameters.Capability.NONE, null)));
  }

  static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    GENERATORS.get().nextBytes(bytes);
    return bytes;
  }

  /** Applies HKDF-SHA256. {@code purpose} is its info, and so is part of the stored format. */
  static byte[] deriveKey(byte[] key, byte[] salt, String purpose) {
    HKDFParameterSpec parameters =
        HKDFParameterSpec.ofExtract()
            .addIKM(key)
            .addSalt(salt)
            .thenExpand(purpose.getBytes(US_ASCII), KEY_BYTES);
    return callProvider(() -> DERIVATIONS.get().deriveData(parameters));
  }

  static byte[] deriveKey(byte[] key, String purpose) {
    return deriveKey(key, new byte[0], purpose);
  }
}
