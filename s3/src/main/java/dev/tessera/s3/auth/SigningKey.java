package dev.tessera.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.s3.S3Error;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key derived from a secret for one credential scope. It is confined to one thread. */
public final class SigningKey {
  private static final String HMAC = "HmacSHA256";

  private final String secret;
  private final String scope;
  private final Mac mac;

  public SigningKey(Credential credential, String secret) {
    this.secret = secret;
    this.scope =
        credential.date()
            + "/"
            + credential.region()
            + "/"
            + credential.service()
            + "/aws4_request";
    this.mac = createMac(HMAC, ("AWS4" + secret).getBytes(UTF_8));
    for (String part : scope.split("/", -1)) {
      setKey(mac, mac.doFinal(part.getBytes(ISO_8859_1)));
    }
  }

  public String computeSignature(String stringToSign) {
    return HexFormat.of().formatHex(mac.doFinal(stringToSign.getBytes(ISO_8859_1)));
  }

  /** Returns, in constant time, whether {@code signature} is that of {@code stringToSign}. */
  public boolean matchesSignature(String stringToSign, String signature) {
    String expected = computeSignature(stringToSign);
    return MessageDigest.isEqual(expected.getBytes(ISO_8859_1), signature.getBytes(ISO_8859_1));
  }

  /** Throws unless {@link #matchesSignature}; {@code subject} names what was signed. */
  public void verifySignature(String stringToSign, String signature, String subject) {
    if (!matchesSignature(stringToSign, signature)) {
      throw S3Error.SIGNATURE_DOES_NOT_MATCH.withMessage(
          "The signature of the " + subject + " does not match. Check the secret key.");
    }
  }

  public String getScope() {
    return scope;
  }

  boolean isDerivedFrom(String currentSecret) {
    return secret.equals(currentSecret);
  }

  public static Mac createMac(String algorithm, byte[] key) {
    try {
      Mac mac = Mac.getInstance(algorithm);
      setKey(mac, key);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Reuses {@code mac}, which costs less than creating one. */
  public static void setKey(Mac mac, byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
