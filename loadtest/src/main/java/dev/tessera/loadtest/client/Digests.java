package dev.tessera.loadtest.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.ObjIntConsumer;

/** One-shot digests on per-thread instances. */
public final class Digests {
  private static final ThreadLocal<MessageDigest> MD5 =
      ThreadLocal.withInitial(() -> createDigest("MD5"));
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(() -> createDigest("SHA-256"));

  private Digests() {}

  public static byte[] computeMd5(Body body) {
    return computeDigest(MD5.get(), body, (_, _) -> {});
  }

  /** Also passes each block to {@code observer}, so that the body is generated once. */
  static String computeSha256Hex(Body body, ObjIntConsumer<byte[]> observer) {
    return HexFormat.of().formatHex(computeDigest(SHA_256.get(), body, observer));
  }

  private static byte[] computeDigest(
      MessageDigest digest, Body body, ObjIntConsumer<byte[]> observer) {
    body.forEachBlock((block, length) -> {
      digest.update(block, 0, length);
      observer.accept(block, length);
    });
    return digest.digest();
  }

  public static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
