package dev.tessera.gateway.session;

import dev.tessera.s3.S3Error;

/**
 * What temporary credentials may do, and until when.
 *
 * @param name the {@code RoleSessionName}, as the holder of the access key chose it
 */
public record Session(String name, long expirationSeconds, SessionPolicy policy) {
  public void checkExpiration(long nowSeconds) {
    if (nowSeconds >= expirationSeconds) {
      throw S3Error.EXPIRED_TOKEN.withMessage("The provided token has expired.");
    }
  }
}
