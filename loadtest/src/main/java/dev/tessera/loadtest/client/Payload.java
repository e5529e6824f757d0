package dev.tessera.loadtest.client;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A request body with its signed SHA-256 and, optionally, the CRC32 that current SDKs add. */
public record Payload(byte[] bytes, String sha256, @Nullable String crc32) {
  public static final Payload EMPTY = of(new byte[0]);

  public static Payload of(byte[] bytes) {
    return new Payload(bytes, Digests.computeSha256Hex(bytes), null);
  }

  public static Payload withChecksum(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    byte[] checksum = ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    return new Payload(
        bytes, Digests.computeSha256Hex(bytes), Base64.getEncoder().encodeToString(checksum));
  }
}
