package dev.tessera.loadtest.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** One-shot digests on per-thread instances. */
public final class Digests {
  private static final ThreadLocal<MessageDigest> MD5 =
      ThreadLocal.withInitial(() -> createDigest("MD5"));
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(() -> createDigest("SHA-256"));

  private Digests() {}

  public static byte[] computeMd5(byte[] bytes) {
    return MD5.get().digest(bytes);
  }

  static String computeSha256Hex(byte[] bytes) {
    return HexFormat.of().formatHex(SHA_256.get().digest(bytes));
  }

  static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
