package dev.tessera.protocol.notification;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.ObjectKey;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the events of a bucket that go to one webhook.
 *
 * @param eventPatterns as the client has written them
 * @param eventMask the {@link EventType#getBit bits} that {@code eventPatterns} had selected when
 *     the rule was stored, so that a release with more types replays the log to the same state
 * @param prefix the UTF-8 bytes with which a key must start
 * @param suffix those with which it must end
 */
public record NotificationRule(
    String id,
    String webhookName,
    Element element,
    List<String> eventPatterns,
    int eventMask,
    byte[] prefix,
    byte[] suffix) {
  /**
   * The XML element that the client has used, which makes no other difference. The order is stored.
   */
  public enum Element {
    QUEUE,
    TOPIC,
    CLOUD_FUNCTION
  }

  public boolean matches(EventType type, ObjectKey key) {
    return (eventMask & type.getBit()) != 0
        && key.bytes().length - ObjectKey.BUCKET_ID_LENGTH >= Math.max(prefix.length, suffix.length)
        && containsAt(key.bytes(), ObjectKey.BUCKET_ID_LENGTH, prefix)
        && containsAt(key.bytes(), key.bytes().length - suffix.length, suffix);
  }

  /** Returns whether both rules can send the same event to the same webhook. */
  public boolean overlaps(NotificationRule other) {
    int prefixLength = Math.min(prefix.length, other.prefix.length);
    return webhookName.equals(other.webhookName)
        && (eventMask & other.eventMask) != 0
        && Arrays.equals(prefix, 0, prefixLength, other.prefix, 0, prefixLength)
        && (endsWith(suffix, other.suffix) || endsWith(other.suffix, suffix));
  }

  @Override
  public String toString() {
    return "NotificationRule[id=%s, webhook=%s, events=%s, prefix=%s, suffix=%s]"
        .formatted(
            id, webhookName, eventPatterns, new String(prefix, UTF_8), new String(suffix, UTF_8));
  }

  private static boolean endsWith(byte[] bytes, byte[] end) {
    return bytes.length >= end.length && containsAt(bytes, bytes.length - end.length, end);
  }

  private static boolean containsAt(byte[] bytes, int offset, byte[] part) {
    return Arrays.equals(bytes, offset, offset + part.length, part, 0, part.length);
  }
}
