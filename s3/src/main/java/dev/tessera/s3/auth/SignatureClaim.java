package dev.tessera.s3.auth;

/** A well-formed signature within its validity period that is not verified yet. */
public final class SignatureClaim {
  final Signer signer;
  final String timestamp;
  final String signature;
  final String payloadHash;

  SignatureClaim(Signer signer, String timestamp, String signature, String payloadHash) {
    this.signer = signer;
    this.timestamp = timestamp;
    this.signature = signature;
    this.payloadHash = payloadHash;
  }

  public String getAccessKeyId() {
    return signer.credential.accessKeyId();
  }
}
