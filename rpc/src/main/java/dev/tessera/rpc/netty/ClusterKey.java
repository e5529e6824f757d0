package dev.tessera.rpc.netty;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.security.auth.x500.X500Principal;

/**
 * A private key and its self-signed certificate.
 *
 * @param generation the certificate's serial number, which each rotation increments
 */
record ClusterKey(byte[] privateKey, byte[] certificate, long generation) {
  private static final String HMAC_ALGORITHM = "HmacSHA256";
  private static final int FINGERPRINT_BYTES = 6;

  static ClusterKey generate(long generation) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      X500Principal name = new X500Principal("CN=tessera-cluster-" + generation);
      return new ClusterKey(
          keys.getPrivate().getEncoded(),
          SelfSignedCertificate.encodeCertificate(keys, name, generation),
          generation);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("Every JDK provides ECDSA on secp256r1", exception);
    }
  }

  /** Parses the contents of two PEM blocks, or throws {@link IllegalArgumentException}. */
  static ClusterKey parse(String privateKeyBase64, String certificateBase64) {
    byte[] certificate = Base64.getMimeDecoder().decode(certificateBase64);
    try {
      X509Certificate parsed =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(certificate));
      return new ClusterKey(
          Base64.getMimeDecoder().decode(privateKeyBase64),
          certificate,
          parsed.getSerialNumber().longValue());
    } catch (CertificateException exception) {
      throw new IllegalArgumentException(
          "invalid certificate: " + exception.getMessage(), exception);
    }
  }

  String toPem() {
    return formatPem("PRIVATE KEY", privateKey) + formatPem("CERTIFICATE", certificate);
  }

  /** Returns the generation and a digest, which reveal nothing about the private key. */
  String computeFingerprint() {
    return generation
        + "-"
        + HexFormat.of().formatHex(computeHmac(List.of(certificate)), 0, FINGERPRINT_BYTES);
  }

  byte[] computeHmac(List<byte[]> parts) {
    try {
      Mac mac = Mac.getInstance(HMAC_ALGORITHM);
      mac.init(new SecretKeySpec(privateKey, HMAC_ALGORITHM));
      parts.forEach(mac::update);
      return mac.doFinal();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("Every JDK provides " + HMAC_ALGORITHM, exception);
    }
  }

  private static String formatPem(String label, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }
}
