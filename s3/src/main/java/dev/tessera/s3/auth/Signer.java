package dev.tessera.s3.auth;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The part of a signature that stays the same between requests. */
final class Signer {
  /** The text from which the other fields were parsed. */
  final AsciiString cacheKey;

  final Credential credential;
  final SignedHeaders signedHeaders;

  /** The key of the last valid signature. */
  @Nullable SigningKey key;

  Signer(AsciiString cacheKey, Credential credential, SignedHeaders signedHeaders) {
    this.cacheKey = cacheKey;
    this.credential = credential;
    this.signedHeaders = signedHeaders;
  }
}
