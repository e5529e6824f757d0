package dev.tessera.gateway.operation.notification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.protocol.notification.NotificationRule.Affix;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A notification configuration in XML. Every element that would have no effect is rejected. */
final class NotificationDocuments {
  /** Every batch of writes to the bucket reads the stored rules. */
  static final int MAX_DOCUMENT_BYTES = 64 << 10;

  static final int MAX_RULE_COUNT = 100;

  private static final String ROOT = "NotificationConfiguration";
  private static final String RULE_SUFFIX = "Configuration";
  private static final int MAX_ID_LENGTH = 255;

  private NotificationDocuments() {}

  /** Returns no rule for a document that turns the notifications off. */
  static List<NotificationRule> parseRules(byte[] bytes) {
    XmlElement document = XmlElement.parse(bytes, ROOT);
    if (document.findChild("EventBridgeConfiguration") != null) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("EventBridge is not supported; use a webhook.");
    }
    document.checkRepeatableChildren(
        Stream.of(NotificationRule.Element.values())
            .map(element -> getArnName(element) + RULE_SUFFIX)
            .toArray(String[]::new));
    if (document.children().size() > MAX_RULE_COUNT) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "A configuration has at most " + MAX_RULE_COUNT + " rules.");
    }
    List<NotificationRule> rules = new ArrayList<>();
    for (NotificationRule.Element element : NotificationRule.Element.values()) {
      for (XmlElement child : document.getChildren(getArnName(element) + RULE_SUFFIX)) {
        NotificationRule rule = parseRule(element, child);
        rules.forEach(earlier -> checkDistinct(earlier, rule));
        rules.add(rule);
      }
    }
    return rules;
  }

  static XmlWriter writeRules(List<NotificationRule> rules) {
    XmlWriter xml = new XmlWriter(ROOT);
    for (NotificationRule rule : rules) {
      String arnName = getArnName(rule.element());
      xml.openElement(arnName + RULE_SUFFIX)
          .writeElement("Id", rule.id())
          .writeElement(arnName, Webhook.ARN_PREFIX + rule.webhookName());
      rule.eventPatterns().forEach(pattern -> xml.writeElement("Event", pattern));
      if (!(rule.prefix().text() + rule.suffix().text()).isEmpty()) {
        xml.writeMarkup("<Filter><S3Key>");
        writeFilterRule(xml, "Prefix", rule.prefix());
        writeFilterRule(xml, "Suffix", rule.suffix());
        xml.writeMarkup("</S3Key></Filter>");
      }
      xml.closeElement(arnName + RULE_SUFFIX);
    }
    return xml;
  }

  private static String getArnName(NotificationRule.Element element) {
    return switch (element) {
      case QUEUE -> "Queue";
      case TOPIC -> "Topic";
      case CLOUD_FUNCTION -> "CloudFunction";
    };
  }

  private static NotificationRule parseRule(NotificationRule.Element element, XmlElement rule) {
    String arnName = getArnName(element);
    new XmlElement(
            rule.name(),
            rule.text(),
            rule.children().stream().filter(child -> !child.name().equals("Event")).toList())
        .checkChildren("Id", arnName, "Filter");
    String id = requireNonNullElse(rule.findText("Id"), "");
    if (id.length() > MAX_ID_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "Id has at most " + MAX_ID_LENGTH + " characters.");
    }
    String arn = rule.getText(arnName).strip();
    if (!arn.startsWith(Webhook.ARN_PREFIX)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          arnName
              + " must be "
              + Webhook.ARN_PREFIX
              + "NAME, with the name of a registered webhook.");
    }
    List<String> patterns = rule.getTexts("Event").stream().map(String::strip).distinct().toList();
    if (patterns.isEmpty()) {
      throw S3Error.MALFORMED_XML.withMessage(rule.name() + " requires an Event element.");
    }
    Map<String, Affix> filter = parseFilter(rule.findChild("Filter"));
    return new NotificationRule(
        id.isEmpty() ? UUID.randomUUID().toString() : id,
        arn.substring(Webhook.ARN_PREFIX.length()),
        element,
        patterns,
        patterns.stream()
            .mapToInt(NotificationDocuments::parseMask)
            .reduce(0, (left, right) -> left | right),
        filter.getOrDefault("prefix", Affix.EMPTY),
        filter.getOrDefault("suffix", Affix.EMPTY));
  }

  private static int parseMask(String pattern) {
    int mask = EventType.parseMask(pattern);
    if (mask == 0) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "Event=%s is not supported. Use a category with :*, or one of %s."
              .formatted(
                  pattern,
                  Stream.of(EventType.values())
                      .map(type -> "s3:" + type.getEventName())
                      .collect(Collectors.joining(", "))));
    }
    return mask;
  }

  /** Returns the values by their lower-case names. */
  private static Map<String, Affix> parseFilter(@Nullable XmlElement filter) {
    Map<String, Affix> values = new HashMap<>();
    XmlElement key = filter == null ? null : filter.checkChildren("S3Key").findChild("S3Key");
    if (key == null) {
      return values;
    }
    for (XmlElement rule : key.checkRepeatableChildren("FilterRule").children()) {
      String name =
          rule.checkChildren("Name", "Value").getText("Name").strip().toLowerCase(Locale.ROOT);
      Affix value = parseAffix(rule.getText("Value"));
      if (!(name.equals("prefix") || name.equals("suffix")) || values.put(name, value) != null) {
        throw S3Error.INVALID_ARGUMENT.withMessage(
            "A Filter has at most one FilterRule with the Name prefix, and one with suffix.");
      }
    }
    return values;
  }

  private static Affix parseAffix(String text) {
    try {
      Affix affix = Affix.decode(text);
      Names.checkKeyLength(new String(affix.bytes(), UTF_8));
      return affix;
    } catch (IllegalArgumentException _) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The Value of a FilterRule is URL-encoded, so a percent sign is %25.");
    }
  }

  private static void checkDistinct(NotificationRule first, NotificationRule second) {
    if (first.id().equals(second.id())) {
      throw S3Error.INVALID_ARGUMENT.withMessage("Each rule requires a distinct Id.");
    } else if (first.overlaps(second)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The rules with Id=%s and Id=%s overlap: both can send one event to the same webhook."
              .formatted(first.id(), second.id()));
    }
  }

  private static void writeFilterRule(XmlWriter xml, String name, Affix value) {
    if (!value.text().isEmpty()) {
      xml.openElement("FilterRule")
          .writeElement("Name", name)
          .writeElement("Value", value.text())
          .closeElement("FilterRule");
    }
  }
}
