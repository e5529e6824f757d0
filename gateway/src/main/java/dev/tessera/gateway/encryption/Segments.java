package dev.tessera.gateway.encryption;

import dev.tessera.protocol.blob.BlobRef;

/**
 * The layout of an encrypted blob or inline value: segments of 16 KiB, each of which ends with its
 * authentication tag. Only the last one may be shorter. Four fill one checksum block of a blob.
 */
public final class Segments {
  static final int TAG_BYTES = 16;
  public static final int STORED_BYTES = 16 << 10;
  public static final int PLAINTEXT_BYTES = STORED_BYTES - TAG_BYTES;

  /** The plaintext of the largest blob. */
  public static final int MAX_BLOB_PLAINTEXT_BYTES = computePlaintextLength(BlobRef.MAX_LENGTH);

  private Segments() {}

  public static int computeStoredLength(int plaintextLength) {
    return plaintextLength + TAG_BYTES * Math.ceilDiv(plaintextLength, PLAINTEXT_BYTES);
  }

  public static int computePlaintextLength(int storedLength) {
    return storedLength - TAG_BYTES * Math.ceilDiv(storedLength, STORED_BYTES);
  }
}
