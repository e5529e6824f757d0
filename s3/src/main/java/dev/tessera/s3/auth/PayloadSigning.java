package dev.tessera.s3.auth;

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
  static final String EMPTY_SHA256 =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
}
