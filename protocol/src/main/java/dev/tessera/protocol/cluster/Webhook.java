package dev.tessera.protocol.cluster;

import dev.tessera.rpc.WireVersions;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;

/**
 * A receiver of events, which an operator has registered. Needs wire version 4.
 *
 * @param secrets the current secret, and during a rotation the previous one; each signs a request
 */
public record Webhook(String name, String url, List<String> secrets, Limits limits) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /** A notification configuration names a webhook by this prefix and its name. */
  public static final String ARN_PREFIX = "arn:tessera:webhook:::";

  /** Precedes the Base64 of a secret's bytes, as in the Standard Webhooks specification. */
  public static final String SECRET_PREFIX = "whsec_";

  private static final int GENERATED_SECRET_BYTES = 32;

  /**
   * The limits of the delivery by each metadata group.
   *
   * @param batchSize the most events in a request
   * @param concurrency the most requests in flight
   * @param backlogCount the most events that wait; the oldest are dropped beyond it
   * @param retentionMillis the age at which an event is dropped
   */
  public record Limits(int batchSize, int concurrency, long backlogCount, long retentionMillis) {
    public static final Limits DEFAULT =
        new Limits(100, 8, 10_000_000, Duration.ofDays(3).toMillis());
    public static final Limits MAX =
        new Limits(1_000, 64, 1_000_000_000, Duration.ofDays(7).toMillis());
  }

  public static String generateSecret() {
    byte[] key = new byte[GENERATED_SECRET_BYTES];
    new SecureRandom().nextBytes(key);
    return SECRET_PREFIX + Base64.getEncoder().encodeToString(key);
  }

  /** Returns the key of {@code secret}, or throws {@link IllegalArgumentException}. */
  public static byte[] decodeSecret(String secret) {
    if (!secret.startsWith(SECRET_PREFIX)) {
      throw new IllegalArgumentException("A secret starts with " + SECRET_PREFIX);
    }
    return Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
  }

  /** Returns the name under which {@code tessera task list} shows one group's delivery. */
  public static String formatTaskName(String webhookName, int groupId) {
    return "webhook-" + webhookName + "-" + groupId;
  }

  public String formatArn() {
    return ARN_PREFIX + name;
  }

  /** Returns the URL without its path and query, which may contain a token of the receiver. */
  public String formatOrigin() {
    URI uri = URI.create(url);
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "Webhook[name=" + name + ", limits=" + limits + "]";
  }
}
