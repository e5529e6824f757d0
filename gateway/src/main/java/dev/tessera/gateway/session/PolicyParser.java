package dev.tessera.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.session.SessionPolicy.Condition;
import dev.tessera.gateway.session.SessionPolicy.Statement;
import dev.tessera.gateway.session.SessionPolicy.TextPattern;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses an IAM policy document, and rejects every element that is not enforced. */
public final class PolicyParser {
  static final int MAX_POLICY_BYTES = 2048;
  private static final String ARN_PREFIX = "arn:aws:s3:::";
  private static final Set<String> VERSIONS = Set.of("2012-10-17", "2008-10-17");
  private static final Set<String> OPERATORS =
      Set.of("StringEquals", "StringNotEquals", "StringLike", "StringNotLike");
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private PolicyParser() {}

  public static SessionPolicy parsePolicy(String text) {
    if (text.getBytes(UTF_8).length > MAX_POLICY_BYTES) {
      throw S3Error.PACKED_POLICY_TOO_LARGE.withMessage(
          "A session policy has at most " + MAX_POLICY_BYTES + " bytes.");
    }
    JsonNode document;
    try {
      document = MAPPER.readTree(text);
    } catch (JacksonException e) {
      throw createMalformed("it is not valid JSON with distinct property names");
    }
    checkProperties(document, "The policy", Set.of("Version", "Id", "Statement"));
    if (document.has("Version")
        && !VERSIONS.contains(getText(document.path("Version"), "Version"))) {
      throw createMalformed("Version must be 2012-10-17");
    }
    return new SessionPolicy(
        getElements(document, "Statement").stream().map(PolicyParser::parseStatement).toList());
  }

  private static Statement parseStatement(JsonNode statement) {
    checkProperties(
        statement, "Statement", Set.of("Sid", "Effect", "Action", "Resource", "Condition"));
    String effect = getText(statement.path("Effect"), "Effect");
    boolean deny = effect.equals("Deny");
    if (!deny && !effect.equals("Allow")) {
      throw createMalformed("Effect=" + effect + " must be Allow or Deny");
    }
    long actionBits = 0;
    for (String action : getTexts(statement, "Action")) {
      actionBits |= parseAction(action);
    }
    // Amazon's PutObject also overwrites.
    if (!deny && (actionBits & SessionPolicy.toBit(Action.PUT_OBJECT)) != 0) {
      actionBits |= SessionPolicy.toBit(Action.OVERWRITE_OBJECT);
    }
    return new Statement(
        deny,
        actionBits,
        getTexts(statement, "Resource").stream().map(PolicyParser::parseResource).toList(),
        statement.has("Condition") ? parseConditions(statement.path("Condition")) : List.of());
  }

  /** Returns the bits of the actions that {@code pattern}, with at most one {@code *}, matches. */
  private static long parseAction(String pattern) {
    String[] parts = pattern.toLowerCase(Locale.ROOT).split("\\*", 2);
    long actionBits = 0;
    for (Action action : Action.values()) {
      String name = "s3:" + action.getPolicyName().toLowerCase(Locale.ROOT);
      if (parts.length == 1
          ? name.equals(parts[0])
          : name.startsWith(parts[0]) && name.substring(parts[0].length()).endsWith(parts[1])) {
        actionBits |= SessionPolicy.toBit(action);
      }
    }
    if (actionBits == 0) {
      throw createMalformed("Action=" + pattern + " matches no supported action");
    }
    return actionBits;
  }

  private static TextPattern parseResource(String resource) {
    if (!resource.equals("*") && !resource.startsWith(ARN_PREFIX)) {
      throw createMalformed("Resource=" + resource + " must be * or start with " + ARN_PREFIX);
    }
    return parsePattern(resource.equals("*") ? "*" : resource.substring(ARN_PREFIX.length()), true);
  }

  private static List<Condition> parseConditions(JsonNode block) {
    checkProperties(block, "Condition", OPERATORS);
    List<Condition> conditions = new ArrayList<>();
    for (String operator : block.propertyNames()) {
      JsonNode tests = block.path(operator);
      checkProperties(tests, operator, Set.of("s3:prefix", "s3:delimiter"));
      for (String key : tests.propertyNames()) {
        conditions.add(
            new Condition(
                key.substring("s3:".length()),
                operator.startsWith("StringNot"),
                getTexts(tests, key).stream()
                    .map(value -> parsePattern(value, operator.endsWith("Like")))
                    .toList()));
      }
    }
    return conditions;
  }

  /** Allows only a final wildcard, so that matching takes time linear in the policy's size. */
  private static TextPattern parsePattern(String pattern, boolean hasWildcards) {
    boolean isPrefix = hasWildcards && pattern.endsWith("*");
    String text = isPrefix ? pattern.substring(0, pattern.length() - 1) : pattern;
    if (text.contains("${")) {
      throw createMalformed("value=" + pattern + " has a policy variable, which is not supported");
    } else if (hasWildcards && (text.contains("*") || text.contains("?"))) {
      throw createMalformed("value=" + pattern + " has a wildcard other than a final *");
    } else if (!UTF_8.newEncoder().canEncode(text)) {
      throw createMalformed("a value has an unpaired surrogate");
    }
    return new TextPattern(text, isPrefix);
  }

  private static void checkProperties(JsonNode node, String name, Set<String> supportedNames) {
    if (!node.isObject() || node.isEmpty()) {
      throw createMalformed(name + " must be a non-empty object");
    }
    for (String property : node.propertyNames()) {
      if (!supportedNames.contains(property)) {
        throw createMalformed("element=" + property + " is not supported");
      }
    }
  }

  /** Returns a property that is one value or a non-empty array. */
  private static List<JsonNode> getElements(JsonNode parent, String name) {
    JsonNode node = parent.path(name);
    if (node.isMissingNode() || (node.isArray() && node.isEmpty())) {
      throw createMalformed(name + " is missing or empty");
    }
    return node.isArray() ? node.valueStream().toList() : List.of(node);
  }

  private static List<String> getTexts(JsonNode parent, String name) {
    return getElements(parent, name).stream().map(node -> getText(node, name)).toList();
  }

  private static String getText(JsonNode node, String name) {
    if (!node.isString()) {
      throw createMalformed(name + " must be a string");
    }
    return node.asString();
  }

  private static S3Exception createMalformed(String reason) {
    return S3Error.MALFORMED_POLICY_DOCUMENT.withMessage(
        "The session policy is invalid: " + reason + ".");
  }
}
