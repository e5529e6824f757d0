package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** An access key or a session, with its latest SigV4 signing key. Thread-safe. */
public final class Credentials {
  private static final String ALGORITHM = "HmacSHA256";

  /** {@code scope} has the form {@code DATE/REGION/SERVICE/aws4_request}. */
  private record SigningKey(String scope, SecretKeySpec key) {}

  final String accessKeyId;
  final @Nullable String sessionToken;
  private final String secret;
  private volatile @Nullable SigningKey signingKey;

  public Credentials(String accessKeyId, String secret, @Nullable String sessionToken) {
    this.accessKeyId = accessKeyId;
    this.secret = secret;
    this.sessionToken = sessionToken;
  }

  /** Returns the same object for as long as {@code scope} stays the same. */
  SecretKeySpec getSigningKey(String scope) {
    SigningKey current = signingKey;
    if (current == null || !current.scope.equals(scope)) {
      Mac mac = createMac();
      SecretKeySpec key = new SecretKeySpec(("AWS4" + secret).getBytes(UTF_8), ALGORITHM);
      for (String part : List.of(scope.split("/", -1))) {
        setKey(mac, key);
        key = new SecretKeySpec(mac.doFinal(part.getBytes(UTF_8)), ALGORITHM);
      }
      current = new SigningKey(scope, key);
      signingKey = current;
    }
    return current.key;
  }

  static Mac createMac() {
    try {
      return Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static void setKey(Mac mac, SecretKeySpec key) {
    try {
      mac.init(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
