package dev.tessera.s3.auth;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How an authenticated request frames and protects its body.
 *
 * @param sha256 the declared hexadecimal digest of the whole body, or null
 * @param chunked whether the body has {@code aws-chunked} framing
 * @param hasTrailer whether trailing headers follow the last chunk
 * @param chunkVerifier null unless chunks are signed
 */
public record PayloadSigning(
    @Nullable String sha256,
    boolean chunked,
    boolean hasTrailer,
    @Nullable ChunkVerifier chunkVerifier) {
  public static final PayloadSigning UNSIGNED = new PayloadSigning(null, false, false, null);
  static final AsciiString EMPTY_SHA256 =
      AsciiString.cached("e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  static final AsciiString UNSIGNED_PAYLOAD = AsciiString.cached("UNSIGNED-PAYLOAD");
  private static final PayloadSigning EMPTY =
      new PayloadSigning(EMPTY_SHA256.toString(), false, false, null);
  private static final int SHA256_HEX_LENGTH = 64;

  /** Returns the mode that a verified {@code claim} names, or else the unsigned header. */
  static PayloadSigning ofClaim(S3Request request, SignatureClaim claim, SigningKey key) {
    AsciiString hash = claim.payloadHash;
    AsciiString header = getHashHeader(request);
    if (hash.equals(UNSIGNED_PAYLOAD)) {
      return parseHash(header);
    } else if (!header.equals(hash)
        && !header.equals(UNSIGNED_PAYLOAD)
        && !header.contentEqualsIgnoreCase(hash)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "x-amz-content-sha256=" + header + " differs from the signed value " + hash + ".");
    }
    boolean hasTrailer = hash.contentEquals("STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER");
    return hasTrailer || hash.contentEquals("STREAMING-AWS4-HMAC-SHA256-PAYLOAD")
        ? new PayloadSigning(
            null,
            true,
            hasTrailer,
            new ChunkVerifier(key, claim.timestamp.toString(), claim.signature.toString()))
        : parseHash(hash);
  }

  /** Returns the mode of a {@code request} whose Version 2 signature has been verified. */
  public static PayloadSigning ofLegacyRequest(S3Request request) {
    return parseHash(getHashHeader(request));
  }

  private static AsciiString getHashHeader(S3Request request) {
    return Objects.requireNonNullElse(
        request.headers().getView(AmzHeaders.CONTENT_SHA256), UNSIGNED_PAYLOAD);
  }

  /** Parses the modes that need no signing key. */
  private static PayloadSigning parseHash(AsciiString hash) {
    if (hash.length() == SHA256_HEX_LENGTH) {
      return hash.equals(EMPTY_SHA256)
          ? EMPTY
          : new PayloadSigning(hash.toString(), false, false, null);
    } else if (hash.equals(UNSIGNED_PAYLOAD)) {
      return UNSIGNED;
    } else if (hash.contentEquals("STREAMING-UNSIGNED-PAYLOAD-TRAILER")) {
      return new PayloadSigning(null, true, true, null);
    }
    throw S3Error.INVALID_ARGUMENT.withMessage(
        "x-amz-content-sha256=" + hash + " is neither a digest nor a supported payload mode.");
  }
}
