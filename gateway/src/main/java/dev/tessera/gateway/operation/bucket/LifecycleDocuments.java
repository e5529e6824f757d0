package dev.tessera.gateway.operation.bucket;

import static java.util.Objects.requireNonNullElse;

import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.Names;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.Timestamps;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lifecycle rules in XML. Every element that would not be enforced is rejected. */
final class LifecycleDocuments {
  static final int MAX_DOCUMENT_BYTES = 512 << 10;

  private static final String ROOT = "LifecycleConfiguration";
  private static final int MAX_RULE_COUNT = 1_000;

  /** Every batch of writes to the bucket reads the stored rules. */
  private static final int MAX_STORED_BYTES = 128 << 10;

  private static final int MAX_ID_LENGTH = 255;

  private static final long ANY_SIZE = LifecycleRule.Filter.ANY_SIZE;
  private static final XmlElement EMPTY = new XmlElement("", "", List.of());

  private LifecycleDocuments() {}

  static List<LifecycleRule> parseRules(byte[] bytes) {
    XmlElement document = XmlElement.parse(bytes, ROOT);
    int ruleCount = document.getChildren("Rule").size();
    if (ruleCount == 0 || ruleCount > MAX_RULE_COUNT || ruleCount != document.children().size()) {
      throw S3Error.MALFORMED_XML.withMessage(
          ROOT + " must consist of 1 to " + MAX_RULE_COUNT + " Rule elements.");
    }
    List<LifecycleRule> rules =
        document.children().stream().map(LifecycleDocuments::parseRule).toList();
    if (rules.stream().map(LifecycleRule::id).distinct().count() < ruleCount) {
      throw S3Error.INVALID_ARGUMENT.withMessage("Each rule requires a distinct ID.");
    }
    int storedBytes = BucketSettings.INITIAL.withRules(rules).encodedRules().length;
    if (storedBytes > MAX_STORED_BYTES) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "The rules have storedBytes=" + storedBytes + "; the limit is " + MAX_STORED_BYTES + ".");
    }
    return rules;
  }

  static XmlWriter writeRules(List<LifecycleRule> rules) {
    XmlWriter xml = new XmlWriter(ROOT);
    for (LifecycleRule rule : rules) {
      xml.openElement("Rule").writeElement("ID", rule.id());
      writeFilter(xml, rule.filter());
      xml.writeElement("Status", rule.enabled() ? "Enabled" : "Disabled");
      if (rule.expirationDays() > 0) {
        xml.openElement("Expiration")
            .writeElement("Days", rule.expirationDays())
            .closeElement("Expiration");
      } else if (rule.expirationDateMillis() > 0) {
        xml.openElement("Expiration")
            .writeTimestamp("Date", rule.expirationDateMillis())
            .closeElement("Expiration");
      } else if (rule.expiresDeleteMarkers()
          || (rule.noncurrentDays() == 0 && rule.uploadDays() == 0)) {
        xml.openElement("Expiration")
            .writeElement("ExpiredObjectDeleteMarker", rule.expiresDeleteMarkers())
            .closeElement("Expiration");
      }
      if (rule.noncurrentDays() > 0) {
        xml.openElement("NoncurrentVersionExpiration")
            .writeElement("NoncurrentDays", rule.noncurrentDays());
        if (rule.newerNoncurrentCount() > 0) {
          xml.writeElement("NewerNoncurrentVersions", rule.newerNoncurrentCount());
        }
        xml.closeElement("NoncurrentVersionExpiration");
      }
      if (rule.uploadDays() > 0) {
        xml.openElement("AbortIncompleteMultipartUpload")
            .writeElement("DaysAfterInitiation", rule.uploadDays())
            .closeElement("AbortIncompleteMultipartUpload");
      }
      xml.closeElement("Rule");
    }
    return xml;
  }

  private static LifecycleRule parseRule(XmlElement rule) {
    if (rule.findChild("Transition") != null
        || rule.findChild("NoncurrentVersionTransition") != null) {
      throw S3Error.NOT_IMPLEMENTED.withMessage(
          "Transitions are not supported; the only storage class is STANDARD.");
    }
    rule.checkChildren(
        "ID",
        "Prefix",
        "Filter",
        "Status",
        "Expiration",
        "NoncurrentVersionExpiration",
        "AbortIncompleteMultipartUpload");
    String id = requireNonNullElse(rule.findText("ID"), "");
    if (id.length() > MAX_ID_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "ID has at most " + MAX_ID_LENGTH + " characters.");
    }
    XmlElement expiration =
        getAction(rule, "Expiration", "Days", "Date", "ExpiredObjectDeleteMarker");
    XmlElement noncurrent =
        getAction(rule, "NoncurrentVersionExpiration", "NoncurrentDays", "NewerNoncurrentVersions");
    XmlElement abort = getAction(rule, "AbortIncompleteMultipartUpload", "DaysAfterInitiation");
    if (Stream.of(expiration, noncurrent, abort).allMatch(action -> action.children().isEmpty())) {
      throw S3Error.INVALID_REQUEST.withMessage("A rule requires at least one action.");
    } else if (expiration.children().size() > 1) {
      throw S3Error.MALFORMED_XML.withMessage(
          "Expiration has only one of Days, Date and ExpiredObjectDeleteMarker.");
    }
    LifecycleRule parsed =
        new LifecycleRule(
            id.isEmpty() ? UUID.randomUUID().toString() : id,
            parseChoice("Status", rule.getText("Status"), "Enabled", "Disabled"),
            parseFilter(rule),
            parseCount(expiration, "Days", Integer.MAX_VALUE),
            parseDate(expiration.findText("Date")),
            parseChoice(
                "ExpiredObjectDeleteMarker",
                requireNonNullElse(expiration.findText("ExpiredObjectDeleteMarker"), "false"),
                "true",
                "false"),
            parseCount(noncurrent, "NoncurrentDays", Integer.MAX_VALUE),
            parseCount(
                noncurrent, "NewerNoncurrentVersions", LifecycleRule.MAX_NEWER_NONCURRENT_COUNT),
            parseCount(abort, "DaysAfterInitiation", Integer.MAX_VALUE));
    checkCombination(parsed);
    return parsed;
  }

  private static void checkCombination(LifecycleRule rule) {
    LifecycleRule.Filter filter = rule.filter();
    if (rule.newerNoncurrentCount() > 0 && rule.noncurrentDays() == 0) {
      throw S3Error.MALFORMED_XML.withMessage("NewerNoncurrentVersions requires NoncurrentDays.");
    } else if (filter.sizeLessThan() != ANY_SIZE
        && filter.sizeLessThan() <= filter.sizeGreaterThan()) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "ObjectSizeLessThan must exceed ObjectSizeGreaterThan.");
    } else if ((rule.uploadDays() > 0 || rule.expiresDeleteMarkers())
        && (!filter.tags().isEmpty()
            || filter.sizeGreaterThan() != ANY_SIZE
            || filter.sizeLessThan() != ANY_SIZE)) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot have a filter on tags or size.");
    }
  }

  private static XmlElement getAction(XmlElement rule, String name, String... childNames) {
    XmlElement action = rule.findChild(name);
    if (action != null && action.children().isEmpty()) {
      throw S3Error.MALFORMED_XML.withMessage(name + " must not be empty.");
    }
    return action == null ? EMPTY : action.checkChildren(childNames);
  }

  private static LifecycleRule.Filter parseFilter(XmlElement rule) {
    XmlElement filter = rule.findChild("Filter");
    XmlElement legacyPrefix = rule.findChild("Prefix");
    if (filter == null && legacyPrefix != null) {
      return new LifecycleRule.Filter(
          Names.checkKeyLength(legacyPrefix.checkChildren().text()),
          List.of(),
          ANY_SIZE,
          ANY_SIZE,
          true);
    } else if (filter == null || legacyPrefix != null || filter.children().size() > 1) {
      throw S3Error.MALFORMED_XML.withMessage(
          "A rule requires either Prefix, or a Filter with at most one element, such as And.");
    }
    XmlElement conditions = requireNonNullElse(filter.findChild("And"), filter);
    if (!conditions.text().isBlank() || !filter.text().isBlank()) {
      throw S3Error.MALFORMED_XML.withMessage("Filter and And must not contain text.");
    }
    new XmlElement(
            conditions.name(),
            "",
            conditions.children().stream().filter(child -> !child.name().equals("Tag")).toList())
        .checkChildren("Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan");
    String prefix = conditions.findText("Prefix");
    return new LifecycleRule.Filter(
        prefix == null ? null : Names.checkKeyLength(prefix),
        Tagging.parseTags(conditions),
        parseSize(conditions, "ObjectSizeGreaterThan"),
        parseSize(conditions, "ObjectSizeLessThan"),
        false);
  }

  private static void writeFilter(XmlWriter xml, LifecycleRule.Filter filter) {
    if (filter.legacy()) {
      xml.writeElement("Prefix", filter.prefix());
      return;
    }
    String minSize =
        filter.sizeGreaterThan() == ANY_SIZE ? null : Long.toString(filter.sizeGreaterThan());
    String maxSize =
        filter.sizeLessThan() == ANY_SIZE ? null : Long.toString(filter.sizeLessThan());
    boolean hasAnd =
        filter.tags().size()
                + Stream.of(filter.prefix(), minSize, maxSize).filter(Objects::nonNull).count()
            > 1;
    xml.writeMarkup(hasAnd ? "<Filter><And>" : "<Filter>").writeElement("Prefix", filter.prefix());
    Tagging.writeTags(xml, filter.tags())
        .writeElement("ObjectSizeGreaterThan", minSize)
        .writeElement("ObjectSizeLessThan", maxSize)
        .writeMarkup(hasAnd ? "</And></Filter>" : "</Filter>");
  }

  private static boolean parseChoice(String name, String text, String trueText, String falseText) {
    if (!text.equals(trueText) && !text.equals(falseText)) {
      throw S3Error.MALFORMED_XML.withMessage(
          name + " must be " + trueText + " or " + falseText + ".");
    }
    return text.equals(trueText);
  }

  private static int parseCount(XmlElement parent, String name, int maxValue) {
    return (int) parseNumber(parent, name, 1, maxValue);
  }

  private static long parseSize(XmlElement parent, String name) {
    return parseNumber(parent, name, 0, Long.MAX_VALUE);
  }

  /** Returns {@code minValue - 1} if the element is absent. */
  private static long parseNumber(XmlElement parent, String name, long minValue, long maxValue) {
    String text = parent.findText(name);
    long value = text == null ? minValue - 1 : Decimals.parse(text.trim());
    if (text != null && (value < minValue || value > maxValue)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          name + "=" + text + " must be from " + minValue + " to " + maxValue + ".");
    }
    return value;
  }

  private static long parseDate(@Nullable String text) {
    long dateMillis = text == null ? 0 : Timestamps.parseIsoMillis(text);
    if (text != null && (dateMillis <= 0 || dateMillis % Duration.ofDays(1).toMillis() != 0)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "Date=" + text + " must be an ISO 8601 timestamp of midnight UTC after 1970-01-01.");
    }
    return dateMillis;
  }
}
