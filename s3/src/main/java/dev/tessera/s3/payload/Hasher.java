package dev.tessera.s3.payload;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessera.s3.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.Checksum;
import net.jpountz.xxhash.StreamingXXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** An incremental digest or checksum with a big-endian result. */
record Hasher(Updater updater, Supplier<byte[]> finisher) {
  interface Updater {
    void update(byte[] bytes, int offset, int length);
  }

  static Hasher ofDigest(String algorithm) {
    MessageDigest digest = Digests.create(algorithm);
    return new Hasher(digest::update, digest::digest);
  }

  static Hasher ofChecksum(Checksum checksum, int byteCount) {
    return new Hasher(checksum::update, () -> toBytes(checksum.getValue(), byteCount));
  }

  static Hasher createXxh64() {
    StreamingXXHash64 hash = XXHashFactory.safeInstance().newStreamingHash64(0);
    return new Hasher(hash::update, () -> toBytes(hash.getValue(), Long.BYTES));
  }

  static Hasher createXxh3() {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    return new Hasher(hash::putBytes, () -> toBytes(hash.getAsLong(), Long.BYTES));
  }

  static Hasher createXxh128() {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    return new Hasher(
        hash::putBytes,
        () ->
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(hash.get().getMostSignificantBits())
                .putLong(hash.get().getLeastSignificantBits())
                .array());
  }

  static byte[] toBytes(long value, int byteCount) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - byteCount, Long.BYTES);
  }

  /** Adds the first {@code length} of {@code bytes}. */
  void update(byte[] bytes, int length) {
    updater.update(bytes, 0, length);
  }

  byte[] finish() {
    return finisher.get();
  }
}
