package dev.tessera.s3.auth;

import java.util.HexFormat;

/** Verifies the chain of chunk signatures that starts at a request's signature. */
public final class ChunkVerifier {
  private final SigningKey key;
  private final String timestampAndScope;
  private String previousSignature;

  ChunkVerifier(SigningKey key, String timestamp, String requestSignature) {
    this.key = key;
    this.timestampAndScope = "\n" + timestamp + "\n" + key.getScope() + "\n";
    this.previousSignature = requestSignature;
  }

  public void verifyChunk(byte[] sha256, String signature) {
    key.verifySignature(
        "AWS4-HMAC-SHA256-PAYLOAD"
            + timestampAndScope
            + previousSignature
            + "\n"
            + PayloadSigning.EMPTY_SHA256
            + "\n"
            + HexFormat.of().formatHex(sha256),
        signature,
        "chunk");
    previousSignature = signature;
  }

  public void verifyTrailer(byte[] sha256, String signature) {
    key.verifySignature(
        "AWS4-HMAC-SHA256-TRAILER"
            + timestampAndScope
            + previousSignature
            + "\n"
            + HexFormat.of().formatHex(sha256),
        signature,
        "trailer");
  }
}
