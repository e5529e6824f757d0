package dev.tessera.protocol.metadata;

import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.rpc.Codec;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that decide what a write may destroy. Each group that owns a part of the bucket
 * stores them. The owner of the bucket's first position orders their changes.
 *
 * @param revision the number of changes so far; of two copies, the higher revision wins
 * @param lockEnabled implies that versioning is enabled, and is never cleared
 * @param encodedRules the lifecycle rules, which stay encoded because each batch reads the settings
 * @param tenants null unless tenants are enabled, which is permanent; needs wire version 4
 * @param notifications null unless the bucket has a notification rule; needs wire version 4
 */
public record BucketSettings(
    long revision,
    Versioning versioning,
    boolean lockEnabled,
    @Nullable DefaultRetention defaultRetention,
    byte[] encodedRules,
    @Nullable TenantSettings tenants,
    @Nullable NotificationSettings notifications) {
  public static final BucketSettings INITIAL =
      new BucketSettings(0, Versioning.NEVER_ENABLED, false, null, new byte[0]);

  private static final Codec<Rules> RULES_CODEC = Codec.of(Rules.class);

  /** Creates settings without tenants or notifications. */
  public BucketSettings(
      long revision,
      Versioning versioning,
      boolean lockEnabled,
      @Nullable DefaultRetention defaultRetention,
      byte[] encodedRules) {
    this(revision, versioning, lockEnabled, defaultRetention, encodedRules, null, null);
  }

  /** The order is stored. */
  public enum Versioning {
    NEVER_ENABLED,
    ENABLED,
    SUSPENDED
  }

  /** The retention of new versions that request none. One of the two periods is 0. */
  public record DefaultRetention(Retention.Mode mode, int days, int years) {
    public Retention createRetention(long startMillis) {
      OffsetDateTime start = Instant.ofEpochMilli(startMillis).atOffset(ZoneOffset.UTC);
      return new Retention(mode, start.plusDays(days).plusYears(years).toInstant().toEpochMilli());
    }
  }

  record Rules(List<LifecycleRule> rules) {}

  public List<LifecycleRule> decodeRules() {
    return encodedRules.length == 0 ? List.of() : RULES_CODEC.decode(encodedRules).rules();
  }

  /** Returns the next revision, with {@code newVersioning}. */
  public BucketSettings withVersioning(Versioning newVersioning) {
    return new BucketSettings(
        revision + 1,
        newVersioning,
        lockEnabled,
        defaultRetention,
        encodedRules,
        tenants,
        notifications);
  }

  /** Returns the next revision, with object lock and versioning enabled. */
  public BucketSettings withLock(@Nullable DefaultRetention newDefault) {
    return new BucketSettings(
        revision + 1, Versioning.ENABLED, true, newDefault, encodedRules, tenants, notifications);
  }

  /** Returns the next revision, with {@code rules}. */
  public BucketSettings withRules(List<LifecycleRule> rules) {
    return new BucketSettings(
        revision + 1,
        versioning,
        lockEnabled,
        defaultRetention,
        rules.isEmpty() ? new byte[0] : RULES_CODEC.encode(new Rules(rules)),
        tenants,
        notifications);
  }

  /** Returns whether a lifecycle or notification rule exists, which may name keys. */
  public boolean hasPrefixes() {
    return encodedRules.length > 0 || notifications != null;
  }

  /** Returns a later revision, without such rules. */
  public BucketSettings withoutPrefixes() {
    return withRules(List.of()).withNotifications(null);
  }

  /** Returns the next revision, with {@code newTenants}. */
  public BucketSettings withTenants(TenantSettings newTenants) {
    return new BucketSettings(
        revision + 1,
        versioning,
        lockEnabled,
        defaultRetention,
        encodedRules,
        newTenants,
        notifications);
  }

  /** Returns the next revision, with {@code newNotifications}. */
  public BucketSettings withNotifications(@Nullable NotificationSettings newNotifications) {
    return new BucketSettings(
        revision + 1,
        versioning,
        lockEnabled,
        defaultRetention,
        encodedRules,
        tenants,
        newNotifications);
  }
}
