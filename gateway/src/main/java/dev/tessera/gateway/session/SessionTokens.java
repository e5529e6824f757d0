package dev.tessera.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.auth.HmacSha256;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/**
 * Issues and reads temporary credentials on one event loop, and keeps no state for any of them.
 *
 * <p>A token is the ID of an access key, a dot, and an encoded {@link Session}. The temporary
 * secret is an HMAC of the temporary ID and the token under that key's secret. A valid request
 * signature therefore proves that the token is unaltered, and the token alone allows nothing.
 */
public final class SessionTokens {
  private static final String ID_PREFIX = "TT";
  private static final int ID_RANDOM_BYTES = 9;
  private static final int SECRET_BYTES = 20;
  private static final int MAX_TOKEN_LENGTH = 2 * PolicyParser.MAX_POLICY_BYTES;

  private static final Codec<Session> CODEC = Codec.of(Session.class);

  private final SecureRandom random = new SecureRandom();

  /** What {@code AssumeRole} returns. */
  public record Credentials(String accessKeyId, String secret, String token) {
    /** Omits the secret. */
    @Override
    public String toString() {
      return "Credentials[accessKeyId=" + accessKeyId + "]";
    }
  }

  public Credentials issueCredentials(AccessKey key, Session session) {
    byte[] idBytes = new byte[ID_RANDOM_BYTES];
    random.nextBytes(idBytes);
    String id = ID_PREFIX + HexFormat.of().withUpperCase().formatHex(idBytes);
    String token =
        key.id()
            + "."
            + Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(session));
    return new Credentials(id, deriveSecret(key, id, token), token);
  }

  public static boolean isTemporaryId(String accessKeyId) {
    return accessKeyId.startsWith(ID_PREFIX);
  }

  /** Returns the ID of the access key that {@code token} claims to be derived from. */
  public static String getParentKeyId(String token) {
    int dotIndex = token.lastIndexOf('.');
    if (dotIndex < 0 || token.length() > MAX_TOKEN_LENGTH) {
      throw createInvalidToken();
    }
    return token.substring(0, dotIndex);
  }

  public String deriveSecret(AccessKey key, String temporaryId, String token) {

    String input = "session-v1:" + temporaryId.length() + ":" + temporaryId + token;
    return HexFormat.of()
        .formatHex(
            HmacSha256.computeCode(key.secret().getBytes(UTF_8), input.getBytes(UTF_8)),
            0,
            SECRET_BYTES);
  }

  /** Decodes {@code token}. Call it only after a signature with its secret has been verified. */
  public static Session decodeSession(String token) {
    try {
      return CODEC.decode(
          Base64.getUrlDecoder().decode(token.substring(token.lastIndexOf('.') + 1)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedMessageException e) {
      throw createInvalidToken();
    }
  }

  private static S3Exception createInvalidToken() {
    return S3Error.INVALID_TOKEN.withMessage("The session token is malformed.");
  }
}
