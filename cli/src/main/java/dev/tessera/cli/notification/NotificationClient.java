package dev.tessera.cli.notification;

import dev.tessera.cli.endpoint.DocumentClient;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.Target;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.List;

/** The S3 requests about one bucket's notification configuration. */
public final class NotificationClient implements AutoCloseable {
  private static final String QUERY = "notification=";
  private static final String ROOT = "NotificationConfiguration";
  private static final String RULE_SUFFIX = "Configuration";
  private static final RetryPolicy RETRIES = new RetryPolicy(8, Duration.ofSeconds(15));

  /**
   * One rule.
   *
   * @param element the name of its ARN's element, such as {@code Queue}
   * @param id empty to let the gateway choose one
   */
  public record Rule(
      String element,
      String id,
      String webhook,
      List<String> events,
      String prefix,
      String suffix) {
    public Rule(String id, String webhook, List<String> events, String prefix, String suffix) {
      this("Queue", id, webhook, events, prefix, suffix);
    }
  }

  private final DocumentClient client;

  public NotificationClient(Target target) {
    client = new DocumentClient(target, RETRIES, "the gateway is unavailable");
  }

  public List<Rule> getRules() {
    return client.readDocument(QUERY, ROOT).children().stream()
        .map(NotificationClient::parseRule)
        .toList();
  }

  public void putRules(List<Rule> rules) {
    client.putDocument(QUERY, formatRules(rules));
  }

  public static byte[] formatRules(List<Rule> rules) {
    XmlWriter xml = new XmlWriter(ROOT);
    for (Rule rule : rules) {
      xml.openElement(rule.element + RULE_SUFFIX)
          .writeElement("Id", rule.id)
          .writeElement(rule.element, Webhook.ARN_PREFIX + rule.webhook);
      rule.events.forEach(event -> xml.writeElement("Event", event));
      xml.writeMarkup("<Filter><S3Key><FilterRule><Name>prefix</Name>")
          .writeElement("Value", rule.prefix)
          .writeMarkup("</FilterRule><FilterRule><Name>suffix</Name>")
          .writeElement("Value", rule.suffix)
          .writeMarkup("</FilterRule></S3Key></Filter>")
          .closeElement(rule.element + RULE_SUFFIX);
    }
    return ByteBufUtil.getBytes(xml.finishDocument());
  }

  @Override
  public void close() {
    client.close();
  }

  private static Rule parseRule(XmlElement rule) {
    String element = rule.name().replace(RULE_SUFFIX, "");
    return new Rule(
        element,
        rule.getText("Id"),
        rule.getText(element).replace(Webhook.ARN_PREFIX, ""),
        rule.getTexts("Event"),
        findFilterValue(rule, "prefix"),
        findFilterValue(rule, "suffix"));
  }

  private static String findFilterValue(XmlElement rule, String name) {
    return rule.getChildren("Filter").stream()
        .flatMap(filter -> filter.getChildren("S3Key").stream())
        .flatMap(key -> key.getChildren("FilterRule").stream())
        .filter(filterRule -> filterRule.getText("Name").equalsIgnoreCase(name))
        .map(filterRule -> filterRule.getText("Value"))
        .findAny()
        .orElse("");
  }
}
