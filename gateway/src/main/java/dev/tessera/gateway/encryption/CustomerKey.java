package dev.tessera.gateway.encryption;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.Digests;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The key of an SSE-C request. Nothing that is stored lets anyone without it confirm a guess of the
 * content. The ETag and the stored checksum are deterministic, so a retry has those of its first
 * attempt.
 */
public final class CustomerKey {
  static final int LENGTH = Primitives.KEY_BYTES;

  private static final int ETAG_BYTES = 16;

  private final byte[] bytes;
  private final String md5;

  CustomerKey(byte[] bytes) {
    this.bytes = bytes;
    md5 = Base64.getEncoder().encodeToString(Digests.create("MD5").digest(bytes));
  }

  /** Returns the key's MD5 in Base64, which responses repeat. It is never stored. */
  String getMd5() {
    return md5;
  }

  public boolean hasSameBytes(CustomerKey other) {
    return MessageDigest.isEqual(bytes, other.bytes);
  }

  public WrappedKey wrapKey(DataKey key) {
    return new WrappedKey(
        KeyWrapper.KW.wrapBytes(deriveWrappingKey(), key.getBytes()), WrappedKey.CUSTOMER_KEY_ID);
  }

  /** Returns null if another key has wrapped {@code wrapped}. */
  public @Nullable DataKey unwrapKey(WrappedKey wrapped) {
    byte[] unwrapped = KeyWrapper.KW.unwrapBytes(deriveWrappingKey(), wrapped.bytes());
    return unwrapped == null ? null : new DataKey(unwrapped);
  }

  /** Returns the ETag of the content whose MD5 is {@code contentMd5}, both in hexadecimal. */
  public String computeEtag(String contentMd5) {
    byte[] tag =
        Primitives.callProvider(() -> {
          Mac mac = Mac.getInstance("HmacSHA256");
          mac.init(deriveKey("tessera customer key ETag", "HmacSHA256"));
          return mac.doFinal(HexFormat.of().parseHex(contentMd5));
        });
    return HexFormat.of().formatHex(tag, 0, ETAG_BYTES);
  }

  public @Nullable ObjectChecksum encryptChecksum(@Nullable ObjectChecksum checksum) {
    if (checksum == null) {
      return null;
    }
    byte[] wrapped =
        KeyWrapper.KWP.wrapBytes(deriveChecksumKey(), checksum.value().getBytes(US_ASCII));
    return new ObjectChecksum(checksum.algorithm(), Base64.getEncoder().encodeToString(wrapped));
  }

  /** Reverses {@link #encryptChecksum} of the same key. */
  public @Nullable ObjectChecksum decryptChecksum(@Nullable ObjectChecksum stored) {
    if (stored == null) {
      return null;
    }
    byte[] value =
        KeyWrapper.KWP.unwrapBytes(deriveChecksumKey(), Base64.getDecoder().decode(stored.value()));
    if (value == null) {
      throw new IllegalStateException("A checksum is damaged: algorithm=" + stored.algorithm());
    }
    return new ObjectChecksum(stored.algorithm(), new String(value, US_ASCII));
  }

  private SecretKey deriveWrappingKey() {
    return deriveKey("tessera customer key wrap", "AES");
  }

  private SecretKey deriveChecksumKey() {
    return deriveKey("tessera customer key checksum", "AES");
  }

  private SecretKey deriveKey(String purpose, String algorithm) {
    return new SecretKeySpec(Primitives.deriveKey(bytes, purpose), algorithm);
  }
}
