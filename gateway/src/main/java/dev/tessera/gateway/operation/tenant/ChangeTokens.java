package dev.tessera.gateway.operation.tenant;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The continuation tokens of {@code ?changes}. One has a format number, the bucket's ID, a {@link
 * ChangePosition}, and a checksum that also covers the prefix. A damaged token, or that of another
 * prefix, would otherwise skip changes. Tokens grant nothing, so they are not signed.
 */
final class ChangeTokens {
  private static final byte FORMAT = 1;
  private static final int CHECKED_LENGTH = 1 + 4 * Long.BYTES;
  private static final int LENGTH = CHECKED_LENGTH + Integer.BYTES;

  record Token(long bucketId, ChangePosition position) {}

  private ChangeTokens() {}

  static String formatToken(Token token, String prefix) {
    ChangePosition position = token.position;
    ByteBuffer bytes =
        ByteBuffer.allocate(LENGTH)
            .put(FORMAT)
            .putLong(token.bucketId)
            .putLong(position.incarnation())
            .putLong(position.sequence())
            .putLong(position.deletionSequence());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(bytes.putInt(computeChecksum(bytes.array(), prefix)).array());
  }

  /** Throws {@code InvalidArgument} unless {@code text} is a token of {@code prefix}. */
  static Token parseToken(String text, String prefix) {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw createInvalid();
    }
    if (bytes.remaining() != LENGTH
        || bytes.get() != FORMAT
        || bytes.getInt(CHECKED_LENGTH) != computeChecksum(bytes.array(), prefix)) {
      throw createInvalid();
    }
    long bucketId = bytes.getLong();
    ChangePosition position = new ChangePosition(bytes.getLong(), bytes.getLong(), bytes.getLong());
    if (position.sequence() < 0 || position.deletionSequence() < position.sequence()) {
      throw createInvalid();
    }
    return new Token(bucketId, position);
  }

  private static int computeChecksum(byte[] token, String prefix) {
    CRC32C checksum = new CRC32C();
    checksum.update(token, 0, CHECKED_LENGTH);
    checksum.update(prefix.getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  private static S3Exception createInvalid() {
    return S3Error.INVALID_ARGUMENT.withMessage(
        "The continuation token is invalid, or belongs to another prefix.");
  }
}
