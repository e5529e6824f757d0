package dev.tessera.gateway.operation.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.s3.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Computes the hashes by which call rows identify an SDK call and its mutations. Groups store them,
 * and gateways of different releases compare them, so no result may change. Confined to an event
 * loop.
 */
public final class InvocationHashes {
  private static final byte SEPARATOR = '\n';

  private final MessageDigest md5 = Digests.create("MD5");
  private final ByteBuffer callHashBytes = ByteBuffer.allocate(Long.BYTES);

  /** Hashes {@code lines}, joined by line feeds. */
  long hashLines(String... lines) {
    for (int index = 0; index < lines.length; index++) {
      if (index > 0) {
        md5.update(SEPARATOR);
      }
      md5.update(lines[index].getBytes(UTF_8));
    }
    return finishHash();
  }

  /** Hashes one mutation of a call. {@code content} tells it from others of its type and key. */
  long hashMutation(long callHash, Mutation mutation, String content) {
    md5.update(callHashBytes.putLong(0, callHash).array());
    md5.update(getStoredName(mutation).getBytes(UTF_8));
    md5.update(SEPARATOR);
    md5.update(content.getBytes(UTF_8));
    md5.update(SEPARATOR);
    md5.update(mutation.key().getName());
    return finishHash();
  }

  /** These names are part of the stored format, whatever the records are called. */
  private static String getStoredName(Mutation mutation) {
    return switch (mutation) {
      case Mutation.PutObject _ -> "PutObject";
      case Mutation.DeleteObject _ -> "DeleteObject";
      case Mutation.SetTags _ -> "SetTags";
      case Mutation.CreateUpload _ -> "CreateUpload";
      case Mutation.PutPart _ -> "PutPart";
      case Mutation.CompleteUpload _ -> "CompleteUpload";
      case Mutation.AbortUpload _ -> "AbortUpload";
      case Mutation.DeleteVersion _ -> "DeleteVersion";
      case Mutation.ChangeSettings _ -> "ChangeSettings";
      case Mutation.SetRetention _ -> "SetRetention";
      case Mutation.SetLegalHold _ -> "SetLegalHold";
      case Mutation.CheckAttempt _ -> "CheckAttempt";
      case Mutation.SetQuota _ -> "SetQuota";
      default ->
          throw new IllegalArgumentException(
              "No SDK call makes a mutation of type=" + mutation.getClass().getName());
    };
  }

  /** Folds the digest, with the version and variant bits of a name-based UUID. */
  private long finishHash() {
    ByteBuffer digest = ByteBuffer.wrap(md5.digest());
    long high = (digest.getLong(0) & ~0xf000L) | 0x3000L;
    long low = (digest.getLong(Long.BYTES) & ~(3L << 62)) | (1L << 63);
    return high ^ low;
  }
}
