package dev.tessera.rpc.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.util.Arrays;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;

/**
 * Encodes a minimal X.509 certificate (RFC 5280, section 4.1). The JDK issues certificates only
 * through {@code keytool}, which needs a temporary file with the private key that a crash leaves
 * behind.
 */
final class SelfSignedCertificate {
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int OBJECT_IDENTIFIER = 0x06;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final String ECDSA_WITH_SHA256 = "2a8648ce3d040302";

  private SelfSignedCertificate() {}

  /**
   * Returns the DER form of a certificate for the EC {@code keys} that is valid under any clock.
   */
  static byte[] encodeCertificate(KeyPair keys, X500Principal name, long serialNumber)
      throws GeneralSecurityException {
    byte[] algorithm =
        encodeValue(
            SEQUENCE, encodeValue(OBJECT_IDENTIFIER, HexFormat.of().parseHex(ECDSA_WITH_SHA256)));
    byte[] content =
        encodeValue(
            SEQUENCE,
            encodeValue(INTEGER, BigInteger.valueOf(serialNumber).toByteArray()),
            algorithm,
            name.getEncoded(),
            encodeValue(
                SEQUENCE,
                encodeValue(UTC_TIME, "700101000000Z".getBytes(US_ASCII)),
                encodeValue(GENERALIZED_TIME, "99991231235959Z".getBytes(US_ASCII))),
            name.getEncoded(),
            keys.getPublic().getEncoded());
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(keys.getPrivate());
    signer.update(content);
    byte[] unusedBitCount = {0};
    return encodeValue(
        SEQUENCE, content, algorithm, encodeValue(BIT_STRING, unusedBitCount, signer.sign()));
  }

  /** Returns the tag, the length (below 64 KiB) and the concatenation of {@code parts}. */
  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length > 0xff) {
      output.write(0x82);
      output.write(length >> Byte.SIZE);
    } else if (length > 0x7f) {
      output.write(0x81);
    }
    output.write(length);
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
