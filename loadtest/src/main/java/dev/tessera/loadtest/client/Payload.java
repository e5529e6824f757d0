package dev.tessera.loadtest.client;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A request body with its signed SHA-256 and, optionally, the CRC32 that current SDKs add. */
public record Payload(Body body, int length, String sha256, @Nullable String crc32) {
  public static final Payload EMPTY = of(new byte[0]);

  public static Payload of(byte[] bytes) {
    Body body = Body.of(bytes);
    return new Payload(body, bytes.length, Digests.computeSha256Hex(body, (_, _) -> {}), null);
  }

  /** Returns a payload that can be sent without reading {@code body} first. */
  public static Payload ofUnsigned(Body body) {
    return new Payload(body, Math.toIntExact(body.size()), "UNSIGNED-PAYLOAD", null);
  }

  public static Payload withChecksum(Body body, int length) {
    CRC32 crc = new CRC32();
    String sha256 =
        Digests.computeSha256Hex(body, (block, blockLength) -> crc.update(block, 0, blockLength));
    byte[] checksum = ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
    return new Payload(body, length, sha256, Base64.getEncoder().encodeToString(checksum));
  }
}
