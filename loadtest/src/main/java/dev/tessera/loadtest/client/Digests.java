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

  public static byte[] computeMd5(Body body) {
    return computeDigest(MD5.get(), body);
  }

  static String computeSha256Hex(Body body) {
    return HexFormat.of().formatHex(computeDigest(SHA_256.get(), body));
  }

  private static byte[] computeDigest(MessageDigest digest, Body body) {
    body.forEachBlock((block, length) -> digest.update(block, 0, length));
    return digest.digest();
  }

  static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
