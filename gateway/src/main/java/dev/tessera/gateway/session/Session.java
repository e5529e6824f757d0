package dev.tessera.gateway.session;

import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.s3.S3Error;
import java.util.regex.Pattern;

/**
 * What temporary credentials may do, and until when.
 *
 * @param name the {@code RoleSessionName}, as the holder of the access key chose it
 */
public record Session(String name, long expirationSeconds, SessionPolicy policy) {
  public static final long MAX_DURATION_SECONDS = 43_200;
  public static final Pattern SESSION_NAME = Pattern.compile("[\\w+=,.@-]{2,64}");

  /** The issuing gateway's clock may be ahead by as much as a client's. */
  private static final long MAX_CLOCK_SKEW_SECONDS = 15 * 60;

  /**
   * Throws unless {@code AssumeRole} issues such a session. A key's holder can encode any other.
   */
  public void checkTerms(long nowSeconds) {
    if (!SESSION_NAME.matcher(name).matches()
        || expirationSeconds > nowSeconds + MAX_DURATION_SECONDS + MAX_CLOCK_SKEW_SECONDS) {
      throw S3Error.INVALID_TOKEN.withMessage(
          "The session's name or duration is outside the limits of AssumeRole.");
    }
  }

  public void checkExpiration(long nowSeconds) {
    if (nowSeconds >= expirationSeconds) {
      throw S3Error.EXPIRED_TOKEN.withMessage("The provided token has expired.");
    }
  }
}
