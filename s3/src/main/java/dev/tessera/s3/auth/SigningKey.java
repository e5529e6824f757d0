package dev.tessera.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.s3.ByteBuilder;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import io.netty.util.AsciiString;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key derived from a secret for one credential scope. */
public final class SigningKey {
  private static final AsciiString TERMINATOR = AsciiString.cached("aws4_request");

  private final String secret;
  private final AsciiString scope;
  private final byte[] key;

  public SigningKey(Credential credential, String secret) {
    this.secret = secret;
    this.scope =
        AsciiString.of(
            credential.date()
                + "/"
                + credential.region()
                + "/"
                + credential.service()
                + "/"
                + TERMINATOR);
    byte[] derived = ("AWS4" + secret).getBytes(UTF_8);
    for (String part :
        List.of(
            credential.date(), credential.region(), credential.service(), TERMINATOR.toString())) {
      derived = HmacSha256.computeCode(derived, part.getBytes(ISO_8859_1));
    }
    this.key = derived;
  }

  public String computeSignature(String stringToSign) {
    return HexFormat.of().formatHex(HmacSha256.computeCode(key, stringToSign.getBytes(ISO_8859_1)));
  }

  /**
   * Throws unless {@code signature} is that of {@code stringToSign}, which signs {@code subject}.
   */
  public void verifySignature(String stringToSign, String signature, String subject) {
    byte[] text = stringToSign.getBytes(ISO_8859_1);
    if (!matchesSignature(text, text.length, AsciiString.of(signature))) {
      throw createMismatchError(subject);
    }
  }

  /**
   * Returns, in constant time, whether {@code signature} signs {@code length} bytes of {@code
   * text}.
   */
  boolean matchesSignature(byte[] text, int length, AsciiString signature) {
    byte[] code = HmacSha256.computeCode(key, text, length);
    if (signature.length() != 2 * code.length) {
      return false;
    }
    int difference = 0;
    for (int index = 0; index < code.length; index++) {
      difference |= ByteBuilder.toHexDigit(code[index] >> 4) ^ signature.byteAt(2 * index);
      difference |= ByteBuilder.toHexDigit(code[index]) ^ signature.byteAt(2 * index + 1);
    }
    return difference == 0;
  }

  static S3Exception createMismatchError(String subject) {
    return S3Error.SIGNATURE_DOES_NOT_MATCH.withMessage(
        "The signature of the " + subject + " does not match. Check the secret key.");
  }

  public AsciiString getScope() {
    return scope;
  }

  boolean isDerivedFrom(String currentSecret) {
    return secret.equals(currentSecret);
  }

  public static Mac createMac(String algorithm, byte[] key) {
    try {
      Mac mac = Mac.getInstance(algorithm);
      mac.init(new SecretKeySpec(key, algorithm));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
