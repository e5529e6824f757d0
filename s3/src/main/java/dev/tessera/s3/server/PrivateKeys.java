package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts PEM private keys to PKCS #8, the only format that Netty and the JDK read. */
final class PrivateKeys {
  private static final Pattern TRADITIONAL_KEY =
      Pattern.compile("-----BEGIN (?:RSA|EC) PRIVATE KEY-----([^-]*)-----END");
  private static final byte[] VERSION_ZERO = {2, 1, 0};
  private static final int OCTET_STRING_TAG = 0x04;
  private static final int SEQUENCE_TAG = 0x30;
  private static final int LONG_LENGTH_FLAG = 0x80;

  private PrivateKeys() {}

  /** Returns {@code keyPem}, converted if it holds a PKCS #1 (RSA) or SEC 1 (EC) key. */
  static byte[] toPkcs8(byte[] keyPem, byte[] certificatePem) throws GeneralSecurityException {
    String text = new String(keyPem, US_ASCII);
    if (text.contains("ENCRYPTED PRIVATE KEY") || text.contains("Proc-Type: 4,ENCRYPTED")) {
      throw new GeneralSecurityException(
          "The private key has a passphrase; remove it with 'openssl pkey'");
    }
    Matcher key = TRADITIONAL_KEY.matcher(text);
    if (!key.find()) {
      return keyPem;
    }
    byte[] pkcs8 =
        encodeValue(
            SEQUENCE_TAG,
            VERSION_ZERO,
            readAlgorithmIdentifier(certificatePem),
            encodeValue(OCTET_STRING_TAG, Base64.getMimeDecoder().decode(key.group(1))));
    return ("-----BEGIN PRIVATE KEY-----\n"
            + Base64.getMimeEncoder().encodeToString(pkcs8)
            + "\n-----END PRIVATE KEY-----\n")
        .getBytes(US_ASCII);
  }

  /** Returns the first element of the public key's structure, which PKCS #8 repeats. */
  private static byte[] readAlgorithmIdentifier(byte[] certificatePem)
      throws GeneralSecurityException {
    byte[] publicKey =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificatePem))
            .getPublicKey()
            .getEncoded();
    int start = 2 + (publicKey[1] < 0 ? publicKey[1] & (LONG_LENGTH_FLAG - 1) : 0);
    // The identifiers of RSA and of named curves are short enough for a length of one byte.
    return Arrays.copyOfRange(
        publicKey, start, start + 2 + Byte.toUnsignedInt(publicKey[start + 1]));
  }

  /** Returns the DER encoding of {@code tag} with the concatenation of {@code parts}. */
  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    int lengthBytes = Math.ceilDiv(BigInteger.valueOf(length).bitLength(), Byte.SIZE);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length >= LONG_LENGTH_FLAG) {
      output.write(LONG_LENGTH_FLAG | lengthBytes);
    }
    for (int index = Math.max(0, lengthBytes - 1); index >= 0; index--) {
      output.write(length >> (Byte.SIZE * index));
    }
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
