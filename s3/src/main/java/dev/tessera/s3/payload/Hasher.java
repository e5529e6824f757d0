package dev.tessera.s3.payload;

import dev.tessera.s3.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.Checksum;

/** An incremental digest or checksum with a big-endian result. */
record Hasher(Consumer<ByteBuffer> updater, Supplier<byte[]> finisher) {
  static Hasher ofDigest(String algorithm) {
    MessageDigest digest = Digests.create(algorithm);
    return new Hasher(digest::update, digest::digest);
  }

  static Hasher ofChecksum(Checksum checksum, int byteCount) {
    return new Hasher(checksum::update, () -> toBytes(checksum.getValue(), byteCount));
  }

  static byte[] toBytes(long value, int byteCount) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - byteCount, Long.BYTES);
  }

  void update(ByteBuffer data) {
    updater.accept(data);
  }

  byte[] finish() {
    return finisher.get();
  }
}
