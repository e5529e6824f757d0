package dev.tessera.protocol.notification;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.ObjectKey;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;

/**
 * Selects the events of a bucket that go to one webhook.
 *
 * @param eventPatterns as the client has written them
 * @param eventMask the {@link EventType#getBit bits} that {@code eventPatterns} had selected when
 *     the rule was stored, so that a release with more types replays the log to the same state
 */
public record NotificationRule(
    String id,
    String webhookName,
    Element element,
    List<String> eventPatterns,
    int eventMask,
    Affix prefix,
    Affix suffix) {
  /**
   * What a key must start or end with.
   *
   * @param text as the client has written it, which is URL-encoded
   * @param bytes its decoded value in UTF-8
   */
  public record Affix(String text, byte[] bytes) {
    public static final Affix EMPTY = decode("");

    /** Throws {@link IllegalArgumentException} for an incomplete escape sequence. */
    public static Affix decode(String text) {
      return new Affix(text, URLDecoder.decode(text, UTF_8).getBytes(UTF_8));
    }
  }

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
        && key.bytes().length - ObjectKey.BUCKET_ID_LENGTH
            >= Math.max(prefix.bytes.length, suffix.bytes.length)
        && containsAt(key.bytes(), ObjectKey.BUCKET_ID_LENGTH, prefix.bytes)
        && containsAt(key.bytes(), key.bytes().length - suffix.bytes.length, suffix.bytes);
  }

  /** Returns whether both rules can send the same event to the same webhook. */
  public boolean overlaps(NotificationRule other) {
    int prefixLength = Math.min(prefix.bytes.length, other.prefix.bytes.length);
    return webhookName.equals(other.webhookName)
        && (eventMask & other.eventMask) != 0
        && Arrays.equals(prefix.bytes, 0, prefixLength, other.prefix.bytes, 0, prefixLength)
        && (endsWith(suffix.bytes, other.suffix.bytes)
            || endsWith(other.suffix.bytes, suffix.bytes));
  }

  @Override
  public String toString() {
    return "NotificationRule[id=%s, webhook=%s, events=%s, prefix=%s, suffix=%s]"
        .formatted(id, webhookName, eventPatterns, prefix.text, suffix.text);
  }

  private static boolean endsWith(byte[] bytes, byte[] end) {
    return bytes.length >= end.length && containsAt(bytes, bytes.length - end.length, end);
  }

  private static boolean containsAt(byte[] bytes, int offset, byte[] part) {
    return Arrays.equals(bytes, offset, offset + part.length, part, 0, part.length);
  }
}
