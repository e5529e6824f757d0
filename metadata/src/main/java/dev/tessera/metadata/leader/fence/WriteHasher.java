package dev.tessera.metadata.leader.fence;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.metadata.Mutation;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Names what a mutation writes by 64 bits of SHA-256. A write can be acknowledged because of
 * another one with its hash, so no client must be able to construct a collision. Not thread-safe.
 */
final class WriteHasher {
  /** No part has this number, so it stands for all parts of an upload. */
  private static final int ANY_PART = 0;

  private final MessageDigest digest;

  WriteHasher() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("Every JDK has SHA-256", exception);
    }
  }

  /**
   * The hashes of one mutation.
   *
   * @param checked whatever it can replace or discard
   * @param raised whatever it writes. The first element of both is its own key or part.
   */
  record Hashes(long[] checked, long[] raised) {}

  /** The parts of an upload are written in parallel, and do not replace one another. */
  Hashes computeHashes(Mutation mutation) {
    if (mutation instanceof Mutation.PutPart put) {
      long partHash = hashPart(put.uploadId(), put.part().number());
      return new Hashes(
          new long[] {partHash}, new long[] {partHash, hashPart(put.uploadId(), ANY_PART)});
    }
    digest.update((byte) 'K');
    long[] key = {finishHash(mutation.key().bytes())};
    String uploadId =
        switch (mutation) {
          case Mutation.AbortUpload abort -> abort.uploadId();
          case Mutation.CompleteUpload complete when complete.object().multipart() != null ->
              complete.object().multipart().uploadId();
          default -> null;
        };
    return new Hashes(
        uploadId == null ? key : new long[] {key[0], hashPart(uploadId, ANY_PART)}, key);
  }

  private long hashPart(String uploadId, int partNumber) {
    digest.update((byte) 'P');
    return finishHash((partNumber + "/" + uploadId).getBytes(UTF_8));
  }

  /** Never returns 0, which marks an empty slot. */
  private long finishHash(byte[] bytes) {
    long hash = ByteBuffer.wrap(digest.digest(bytes)).getLong();
    return hash == 0 ? 1 : hash;
  }
}
