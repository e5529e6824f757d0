package dev.tessera.s3;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Creates the message digests that every Java runtime has. */
public final class Digests {
  /** Never updated. A copy costs less than a search of the providers. */
  private static final Map<String, MessageDigest> PROTOTYPES = new ConcurrentHashMap<>();

  private Digests() {}

  public static MessageDigest create(String algorithm) {
    try {
      return (MessageDigest) PROTOTYPES.computeIfAbsent(algorithm, Digests::findDigest).clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static MessageDigest findDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
