package dev.tessera.protocol.metadata;

import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The first 128 bits of the SHA-256 of an encoded {@link QueryResult}. Equal digests stand for
 * equal results, and clients choose most of those bytes, so the hash must resist collisions.
 */
public record ResultDigest(long high, long low) {
  public static final int BYTES = 2 * Long.BYTES;

  private static final Codec<QueryResult> RESULT_CODEC = Codec.of(QueryResult.class);
  private static final ThreadLocal<MessageDigest> HASHERS =
      ThreadLocal.withInitial(ResultDigest::createHasher);

  public static ResultDigest of(QueryResult result) {
    ByteBuffer hash = ByteBuffer.wrap(HASHERS.get().digest(RESULT_CODEC.encode(result)));
    return new ResultDigest(hash.getLong(), hash.getLong());
  }

  private static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("Every JDK has SHA-256", exception);
    }
  }
}
