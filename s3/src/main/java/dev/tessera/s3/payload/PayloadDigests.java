package dev.tessera.s3.payload;

import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes the entity tag and checksum of a body, and verifies every digest that the client
 * declared. One thread at a time uses an instance.
 */
public final class PayloadDigests {
  private static final int MD5_BYTES = 16;
  private static final int COPY_BUFFER_BYTES = 8 << 10;

  /** Each digest would otherwise allocate its own array, and copy direct memory into that. */
  private static final ThreadLocal<byte[]> COPY_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[COPY_BUFFER_BYTES]);

  private final Hasher md5 = Hasher.ofDigest("MD5");
  private final byte @Nullable [] expectedMd5;
  private final @Nullable Hasher sha256;
  private final @Nullable String expectedSha256;
  private final @Nullable ChecksumAlgorithm algorithm;
  private final @Nullable Hasher checksum;
  private final @Nullable DeclaredChecksum declaredChecksum;

  /** The entity tag without quotes, and the checksum if an algorithm was selected. */
  public record Result(
      String etag, @Nullable ChecksumAlgorithm algorithm, @Nullable String checksum) {}

  private PayloadDigests(
      byte @Nullable [] expectedMd5,
      @Nullable String expectedSha256,
      @Nullable ChecksumAlgorithm algorithm,
      @Nullable DeclaredChecksum declaredChecksum) {
    this.expectedMd5 = expectedMd5;
    this.expectedSha256 = expectedSha256;
    this.sha256 = expectedSha256 == null ? null : Hasher.ofDigest("SHA-256");
    this.algorithm = algorithm;
    this.checksum = algorithm == null ? null : algorithm.createHasher();
    this.declaredChecksum = declaredChecksum;
  }

  /** Creates digests for bytes that come from storage, so that nothing is declared. */
  public static PayloadDigests createUnchecked(@Nullable ChecksumAlgorithm algorithm) {
    return new PayloadDigests(null, null, algorithm, null);
  }

  /**
   * Creates digests for the body of {@code request}.
   *
   * @param expectedSha256 the signed digest of the body, or null
   * @param declared the checksum of the body, or null
   * @param algorithm what to compute if no checksum is declared, or null
   */
  public static PayloadDigests create(
      S3Request request,
      @Nullable String expectedSha256,
      @Nullable DeclaredChecksum declared,
      @Nullable ChecksumAlgorithm algorithm) {
    if (declared != null && algorithm != null && declared.algorithm() != algorithm) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "The checksum algorithm must be " + algorithm + ", but is " + declared.algorithm() + ".");
    }
    String contentMd5 = request.getHeader(HttpHeaderNames.CONTENT_MD5);
    return new PayloadDigests(
        contentMd5 == null ? null : decodeMd5(contentMd5),
        expectedSha256,
        declared == null ? algorithm : declared.algorithm(),
        declared);
  }

  /** Adds the readable bytes of {@code data} without consuming them. */
  public void addBytes(ByteBuf data) {
    byte[] bytes = COPY_BUFFERS.get();
    for (int index = data.readerIndex(); index < data.writerIndex(); index += bytes.length) {
      int length = Math.min(bytes.length, data.writerIndex() - index);
      data.getBytes(index, bytes, 0, length);
      if (sha256 != null) {
        sha256.update(bytes, length);
      }
      if (checksum != null) {
        checksum.update(bytes, length);
      }
      md5.update(bytes, length);
    }
  }

  /** Verifies the declared digests, one of which may be among {@code trailers}. */
  public Result verifyDigests(Map<String, String> trailers) {
    if (sha256 != null
        && !HexFormat.of().formatHex(sha256.finish()).equalsIgnoreCase(expectedSha256)) {
      throw S3Error.CONTENT_SHA256_MISMATCH.withMessage(
          "x-amz-content-sha256 does not match the body.");
    }
    byte[] actualMd5 = md5.finish();
    if (expectedMd5 != null && !Arrays.equals(expectedMd5, actualMd5)) {
      throw S3Error.BAD_DIGEST.withMessage("Content-MD5 does not match the body.");
    }
    String actual = checksum == null ? null : Base64.getEncoder().encodeToString(checksum.finish());
    boolean expectsTrailer = declaredChecksum != null && declaredChecksum.value() == null;
    if (trailers.size() != (expectsTrailer ? 1 : 0)) {
      throw S3Error.MALFORMED_TRAILER.withMessage(
          "The trailing headers differ from x-amz-trailer.");
    }
    if (declaredChecksum != null) {
      String name = declaredChecksum.algorithm().getHeaderName();
      if (!Objects.equals(actual, expectsTrailer ? trailers.get(name) : declaredChecksum.value())) {
        throw S3Error.BAD_DIGEST.withMessage(name + " does not match the body.");
      }
    }
    return new Result(HexFormat.of().formatHex(actualMd5), algorithm, actual);
  }

  private static byte[] decodeMd5(String text) {
    byte[] digest;
    try {
      digest = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      digest = new byte[0];
    }
    if (digest.length != MD5_BYTES) {
      throw S3Error.INVALID_DIGEST.withMessage("Content-MD5 must be 16 bytes in Base64.");
    }
    return digest;
  }
}
