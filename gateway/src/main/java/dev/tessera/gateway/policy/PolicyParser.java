package dev.tessera.gateway.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.policy.Statement.Condition;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses an IAM policy document, and rejects every element that is not enforced. */
public enum PolicyParser {
  /** Gateways of wire version 3 evaluate the tokens too, and know only a listing's conditions. */
  SESSION(
      PolicyParser.MAX_SESSION_POLICY_BYTES,
      S3Error.PACKED_POLICY_TOO_LARGE,
      S3Error.MALFORMED_POLICY_DOCUMENT),
  BUCKET(BucketPolicy.MAX_DOCUMENT_BYTES, S3Error.MALFORMED_POLICY, S3Error.MALFORMED_POLICY);

  public static final int MAX_SESSION_POLICY_BYTES = 2048;
  private static final String ARN_PREFIX = "arn:aws:s3:::";
  private static final String IF_EXISTS = "IfExists";
  private static final Set<String> VERSIONS = Set.of("2012-10-17", "2008-10-17");
  private static final Set<String> STRING_OPERATORS =
      Set.of("StringEquals", "StringNotEquals", "StringLike", "StringNotLike");
  private static final Set<ConditionKey> LISTING_KEYS =
      EnumSet.of(ConditionKey.PREFIX, ConditionKey.DELIMITER);
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final int maxBytes;
  private final S3Error sizeError;
  private final S3Error syntaxError;

  PolicyParser(int maxBytes, S3Error sizeError, S3Error syntaxError) {
    this.maxBytes = maxBytes;
    this.sizeError = sizeError;
    this.syntaxError = syntaxError;
  }

  /** {@code bucket} is the owner of a bucket policy. */
  List<Statement> parseStatements(String text, String bucket) {
    if (text.getBytes(UTF_8).length > maxBytes) {
      throw sizeError.withMessage("A " + describeKind() + " has at most " + maxBytes + " bytes.");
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
    return getElements(document, "Statement").stream()
        .map(node ->
            this == BUCKET ? parseBucketStatement(node, bucket) : parseSessionStatement(node))
        .toList();
  }

  private Statement parseSessionStatement(JsonNode node) {
    checkProperties(node, "Statement", Set.of("Sid", "Effect", "Action", "Resource", "Condition"));
    Statement statement = parseStatement(node);
    // Amazon's PutObject also overwrites.
    return !statement.deny() && (statement.actionBits() & Statement.toBit(Action.PUT_OBJECT)) != 0
        ? new Statement(
            false,
            statement.actionBits() | Statement.toBit(Action.OVERWRITE_OBJECT),
            statement.resources(),
            statement.conditions())
        : statement;
  }

  private Statement parseBucketStatement(JsonNode node, String bucket) {
    checkProperties(
        node, "Statement", Set.of("Sid", "Effect", "Principal", "Action", "Resource", "Condition"));
    checkPrincipal(node);
    Statement statement = parseStatement(node);
    if (!statement.deny() && statement.actionBits() != Statement.toBit(Action.GET_OBJECT)) {
      throw createMalformed("s3:GetObject is the only Action that a policy can make public");
    }
    for (TextPattern resource : statement.resources()) {
      if (!resource.text().equals(bucket) && !resource.text().startsWith(bucket + "/")) {
        throw createMalformed(
            "each Resource must be %s%s or start with %1$s%2$s/".formatted(ARN_PREFIX, bucket));
      }
    }
    long applicableBits = computeApplicableBits(statement.resources(), bucket);
    for (String action : getTexts(node, "Action")) {
      if ((parseAction(action) & applicableBits) == 0) {
        throw createMalformed("Action=" + action + " applies to no Resource of its statement");
      }
    }
    for (Condition condition : statement.conditions()) {
      ConditionKey key = ConditionKey.ofLocalName(condition.parameter());
      // A caller who leaves out the signature would avoid such a condition, or never meet it.
      if (!statement.deny()
          && key != ConditionKey.REFERER
          && key != ConditionKey.SECURE_TRANSPORT) {
        throw createMalformed("an Allow cannot test " + key.getPolicyName());
      }
    }
    return statement;
  }

  private void checkPrincipal(JsonNode statement) {
    List<String> principals;
    if (statement.path("Principal").isObject()) {
      checkProperties(statement.path("Principal"), "Principal", Set.of("AWS"));
      principals = getTexts(statement.path("Principal"), "AWS");
    } else {
      principals = getTexts(statement, "Principal");
    }
    if (!principals.stream().allMatch("*"::equals)) {
      throw createMalformed(
          "Principal must be *. Deny a caller by a Condition on aws:userid, and allow one with 'tessera key grant'");
    }
  }

  /** Returns the actions that can apply to one of the {@code resources}, all in {@code bucket}. */
  private static long computeApplicableBits(List<TextPattern> resources, String bucket) {
    boolean namesBucket = TextPattern.matchesAny(resources, bucket);
    boolean namesObjects =
        resources.stream()
            .anyMatch(
                resource -> resource.isPrefix() || resource.text().length() > bucket.length() + 1);
    return Stream.of(Action.values())
        .filter(action ->
            action.getScope() == Action.Scope.OBJECT
                ? namesObjects
                : namesBucket && action.getScope() != Action.Scope.SERVICE)
        .mapToLong(Statement::toBit)
        .reduce(0, (left, right) -> left | right);
  }

  private Statement parseStatement(JsonNode node) {
    String effect = getText(node.path("Effect"), "Effect");
    boolean deny = effect.equals("Deny");
    if (!deny && !effect.equals("Allow")) {
      throw createMalformed("Effect=" + effect + " must be Allow or Deny");
    }
    long actionBits = 0;
    for (String action : getTexts(node, "Action")) {
      actionBits |= parseAction(action);
    }
    return new Statement(
        deny,
        actionBits,
        getTexts(node, "Resource").stream().map(this::parseResource).toList(),
        node.has("Condition") ? parseConditions(node.path("Condition")) : List.of());
  }

  /** Returns the bits of the actions that {@code pattern}, with at most one {@code *}, matches. */
  private long parseAction(String pattern) {
    String[] parts = pattern.toLowerCase(Locale.ROOT).split("\\*", 2);
    long actionBits = 0;
    for (Action action : Action.values()) {
      String name = "s3:" + action.getPolicyName().toLowerCase(Locale.ROOT);
      if (parts.length == 1
          ? name.equals(parts[0])
          : name.startsWith(parts[0]) && name.substring(parts[0].length()).endsWith(parts[1])) {
        actionBits |= Statement.toBit(action);
      }
    }
    if (actionBits == 0) {
      throw createMalformed("Action=" + pattern + " matches no supported action");
    }
    return actionBits;
  }

  private TextPattern parseResource(String resource) {
    if (!resource.equals("*") && !resource.startsWith(ARN_PREFIX)) {
      throw createMalformed("Resource=" + resource + " must be * or start with " + ARN_PREFIX);
    }
    return parsePattern(resource.equals("*") ? "*" : resource.substring(ARN_PREFIX.length()), true);
  }

  private List<Condition> parseConditions(JsonNode block) {
    checkObject(block, "Condition");
    List<Condition> conditions = new ArrayList<>();
    for (String operator : block.propertyNames()) {
      boolean ifExists = this == BUCKET && operator.endsWith(IF_EXISTS);
      String baseOperator =
          ifExists ? operator.substring(0, operator.length() - IF_EXISTS.length()) : operator;
      if (!STRING_OPERATORS.contains(baseOperator)
          && !(this == BUCKET && (baseOperator.equals("Bool") || operator.equals("Null")))) {
        throw createUnsupported(operator);
      }
      JsonNode tests = block.path(operator);
      checkObject(tests, operator);
      for (String name : tests.propertyNames()) {
        conditions.add(parseCondition(baseOperator, ifExists, tests, name));
      }
    }
    return conditions;
  }

  private Condition parseCondition(String operator, boolean ifExists, JsonNode tests, String name) {
    ConditionKey key =
        Stream.of(ConditionKey.values())
            .filter(candidate -> this == BUCKET || LISTING_KEYS.contains(candidate))
            .filter(candidate -> candidate.getPolicyName().equalsIgnoreCase(name))
            .findAny()
            .orElseThrow(() -> createUnsupported(name));
    if (operator.equals("Null")) {
      return new Condition(
          key.getLocalName(), getFlag(tests, name), List.of(TextPattern.ANY), false);
    } else if (operator.equals("Bool") != (key == ConditionKey.SECURE_TRANSPORT)) {
      throw createMalformed("operator=" + operator + " cannot test " + name);
    }
    List<String> values =
        operator.equals("Bool")
            ? List.of(Boolean.toString(getFlag(tests, name)))
            : getTexts(tests, name);
    return new Condition(
        key.getLocalName(),
        operator.startsWith("StringNot"),
        values.stream().map(value -> parsePattern(value, operator.endsWith("Like"))).toList(),
        ifExists);
  }

  /** Allows only a final wildcard, so that matching takes time linear in the policy's size. */
  private TextPattern parsePattern(String pattern, boolean hasWildcards) {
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

  private void checkObject(JsonNode node, String name) {
    if (!node.isObject() || node.isEmpty()) {
      throw createMalformed(name + " must be a non-empty object");
    }
  }

  private void checkProperties(JsonNode node, String name, Set<String> supportedNames) {
    checkObject(node, name);
    for (String property : node.propertyNames()) {
      if (!supportedNames.contains(property)) {
        throw createUnsupported(property);
      }
    }
  }

  /** Returns a property that is one value or a non-empty array. */
  private List<JsonNode> getElements(JsonNode parent, String name) {
    JsonNode node = parent.path(name);
    if (node.isMissingNode() || (node.isArray() && node.isEmpty())) {
      throw createMalformed(name + " is missing or empty");
    }
    return node.isArray() ? node.valueStream().toList() : List.of(node);
  }

  private List<String> getTexts(JsonNode parent, String name) {
    return getElements(parent, name).stream().map(node -> getText(node, name)).toList();
  }

  private String getText(JsonNode node, String name) {
    if (!node.isString()) {
      throw createMalformed(name + " must be a string");
    }
    return node.asString();
  }

  /** Accepts a JSON boolean or its text, as Amazon does. */
  private boolean getFlag(JsonNode parent, String name) {
    List<JsonNode> nodes = getElements(parent, name);
    JsonNode node = nodes.getFirst();
    String text = node.isBoolean() || node.isString() ? node.asString() : "";
    if (nodes.size() > 1 || !(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))) {
      throw createMalformed(name + " must be true or false");
    }
    return Boolean.parseBoolean(text);
  }

  private S3Exception createUnsupported(String element) {
    return createMalformed("element=" + element + " is not supported");
  }

  private S3Exception createMalformed(String reason) {
    return syntaxError.withMessage("The " + describeKind() + " is invalid: " + reason + ".");
  }

  private String describeKind() {
    return name().toLowerCase(Locale.ROOT) + " policy";
  }
}
