package dev.tessera.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.policy.PolicyParser;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.s3.LruMap;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.auth.HmacSha256;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Issues and reads temporary credentials on one event loop. Its only state is a cache.
 *
 * <p>A token is the ID of an access key, a dot, and an encoded {@link Session}. The temporary
 * secret is an HMAC of the temporary ID and the token under that key's secret. A valid request
 * signature therefore proves that the token is unaltered, and the token alone allows nothing.
 */
public final class SessionTokens {
  private static final String ID_PREFIX = "TT";
  private static final int ID_RANDOM_BYTES = 9;
  private static final int SECRET_BYTES = 20;
  private static final int MAX_TOKEN_LENGTH = 2 * PolicyParser.MAX_SESSION_POLICY_BYTES;

  private static final int MAX_CACHED_SESSION_COUNT = 4096;
  private static final int MAX_CACHED_TEXT_LENGTH = 1024;
  private static final Codec<Session> CODEC = Codec.of(Session.class);

  private final SecureRandom random = new SecureRandom();

  /** Only a valid signature adds an entry, so that strangers cannot evict any. */
  private final LruMap<String, Claim> verifiedClaimsById = new LruMap<>(MAX_CACHED_SESSION_COUNT);

  /**
   * The temporary credentials that a request names, with the secret that it must be signed with.
   */
  public static final class Claim {
    private final String id;
    private final String token;
    private final String parentSecret;
    private final String secret;
    private @Nullable Session session;

    private Claim(AccessKey key, String id, String token) {
      this.id = id;
      this.token = token;
      this.parentSecret = key.secret();
      this.secret = deriveSecret(key, id, token);
    }

    public String getSecret() {
      return secret;
    }
  }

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

  /**
   * Returns the claim of {@code id} and {@code token}, which names {@code key} in its current
   * state.
   */
  public Claim findClaim(AccessKey key, String id, String token) {
    Claim cached = verifiedClaimsById.get(id);
    return cached != null && cached.token.equals(token) && cached.parentSecret.equals(key.secret())
        ? cached
        : new Claim(key, id, token);
  }

  /**
   * Returns the session, which may have expired. Call it only after a signature with the claim's
   * secret has been verified.
   */
  public Session acceptClaim(Claim claim, long nowSeconds) {
    if (claim.session == null) {
      Session session = decodeSession(claim.token);
      session.checkTerms(nowSeconds);
      claim.session = session;
      if (claim.id.length() + claim.token.length() <= MAX_CACHED_TEXT_LENGTH) {
        verifiedClaimsById.put(claim.id, claim);
      }
    }
    return claim.session;
  }

  private static String deriveSecret(AccessKey key, String temporaryId, String token) {

    String input = "session-v1:" + temporaryId.length() + ":" + temporaryId + token;
    return HexFormat.of()
        .formatHex(
            HmacSha256.computeCode(key.secret().getBytes(UTF_8), input.getBytes(UTF_8)),
            0,
            SECRET_BYTES);
  }

  static Session decodeSession(String token) {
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
