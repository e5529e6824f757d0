package dev.tessera.protocol.notification;

import dev.tessera.rpc.WireVersions;
import java.util.List;

/**
 * A bucket's notification configuration. It has what the events say about the bucket, because a
 * group knows only the bucket's ID.
 *
 * @param rules at least one, and no two that {@link NotificationRule#overlaps overlap}
 */
public record NotificationSettings(String bucketName, String region, List<NotificationRule> rules) {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;
}
