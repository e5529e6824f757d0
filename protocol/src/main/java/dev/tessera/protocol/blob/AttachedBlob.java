package dev.tessera.protocol.blob;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A whole blob that travels with the record of its object.
 *
 * @param encoded the {@link BlobRange} encoding, which the receiver verifies
 */
public record AttachedBlob(BlobRef blob, byte[] encoded) {
  /** A longer blob would save no packet on a shared connection, but delay the calls behind it. */
  public static final int MAX_LENGTH = 32 << 10;

  /** Returns the blob's bytes, or null if their length or a checksum is wrong. */
  public @Nullable ByteBuffer verifyData() {
    BlobRange range = BlobRange.ofBlob(blob);
    ByteBuffer bytes = ByteBuffer.wrap(encoded);
    return range.isValid() && encoded.length == range.getEncodedLength() && range.verify(bytes)
        ? bytes.slice(range.getChecksumsLength(), blob.length())
        : null;
  }
}
