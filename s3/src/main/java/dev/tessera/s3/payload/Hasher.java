package dev.tessera.s3.payload;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessera.s3.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.Checksum;
import net.jpountz.xxhash.StreamingXXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** An incremental digest or checksum with a big-endian result. */
record Hasher(Consumer<ByteBuffer> updater, Supplier<byte[]> finisher) {
  private static final int COPY_BUFFER_BYTES = 8192;

  private interface ArrayUpdater {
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
    return ofArrayUpdater(hash::update, () -> toBytes(hash.getValue(), Long.BYTES));
  }

  static Hasher createXxh3() {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    return ofArrayUpdater(hash::putBytes, () -> toBytes(hash.getAsLong(), Long.BYTES));
  }

  static Hasher createXxh128() {
    HashStream128 hash = Hashing.xxh3_128().hashStream();
    return ofArrayUpdater(
        hash::putBytes,
        () ->
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(hash.get().getMostSignificantBits())
                .putLong(hash.get().getLeastSignificantBits())
                .array());
  }

  private static Hasher ofArrayUpdater(ArrayUpdater updater, Supplier<byte[]> finisher) {
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    return new Hasher(
        data -> {
          while (data.hasRemaining()) {
            int length = Math.min(buffer.length, data.remaining());
            data.get(buffer, 0, length);
            updater.update(buffer, 0, length);
          }
        },
        finisher);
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
