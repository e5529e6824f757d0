package dev.tessera.s3.auth;

import dev.tessera.s3.Digests;
import io.netty.util.AsciiString;
import java.util.HexFormat;

/** A well-formed signature within its validity period that is not verified yet. */
public final class SignatureClaim {
  final Signer signer;
  final AsciiString timestamp;
  final AsciiString signature;
  final AsciiString payloadHash;

  SignatureClaim(
      Signer signer, AsciiString timestamp, AsciiString signature, AsciiString payloadHash) {
    this.signer = signer;
    this.timestamp = timestamp;
    this.signature = signature;
    this.payloadHash = payloadHash;
  }

  /**
   * Returns this claim for a service that signs the digest of {@code body} without declaring it.
   */
  public SignatureClaim withPayload(byte[] body) {
    String digest = HexFormat.of().formatHex(Digests.create("SHA-256").digest(body));
    return new SignatureClaim(signer, timestamp, signature, AsciiString.of(digest));
  }

  public String getAccessKeyId() {
    return signer.credential.accessKeyId();
  }
}
