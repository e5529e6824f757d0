package dev.tessera.s3.browser;

import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.auth.Credential;
import dev.tessera.s3.auth.LegacySignature;
import dev.tessera.s3.auth.SignatureVerifier;
import dev.tessera.s3.auth.SigningKey;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The signed policy of a POST form, reduced to what remains to be enforced on the file. */
public record PostPolicy(long minFileBytes, long maxFileBytes) {
  private static final String LEGACY_KEY_FIELD = "awsaccesskeyid";
  private static final Set<String> EXEMPT_FIELDS =
      Set.of("policy", "x-amz-signature", "signature", LEGACY_KEY_FIELD);

  /** Returns the access key that the form claims to be signed with. */
  public static String getAccessKeyId(Map<String, String> fields) {
    if (!fields.containsKey("policy")) {
      throw S3Error.ACCESS_DENIED.withMessage("The form has no signed policy.");
    }
    String legacyId = fields.get(LEGACY_KEY_FIELD);
    return legacyId != null ? legacyId : getCredential(fields).accessKeyId();
  }

  private static Credential getCredential(Map<String, String> fields) {
    if (!getField(fields, "x-amz-algorithm").equals(SignatureVerifier.ALGORITHM)) {
      throw SignatureVerifier.createUnsupportedAlgorithm();
    }
    return Credential.parse(getField(fields, "x-amz-credential"), "s3", S3Error.INVALID_ARGUMENT);
  }

  public static String getField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The form requires a field named " + name + " before the file.");
    }
    return value;
  }

  /**
   * Verifies the signature, the expiration, every condition, and that each field has a condition.
   *
   * @param fields the form's fields and {@code bucket}
   */
  public static PostPolicy verifyForm(Map<String, String> fields, String secret, Instant now) {
    String encodedPolicy = getField(fields, "policy");
    if (fields.containsKey(LEGACY_KEY_FIELD)) {
      LegacySignature.verifySignature(encodedPolicy, getField(fields, "signature"), secret);
    } else {
      new SigningKey(getCredential(fields), secret)
          .verifySignature(encodedPolicy, getField(fields, "x-amz-signature"), "policy");
    }
    JsonNode document;
    try {
      document = JsonMapper.shared().readTree(Base64.getMimeDecoder().decode(encodedPolicy));
      if (!now.isBefore(Instant.parse(getText(document.path("expiration"))))) {
        throw createDenial("it has expired");
      }
    } catch (JacksonException | IllegalArgumentException | DateTimeParseException e) {
      throw createInvalid("it must be Base64 of JSON with an ISO 8601 expiration");
    }
    if (!document.path("conditions").isArray() || document.path("conditions").isEmpty()) {
      throw createInvalid("it has no conditions");
    }
    Set<String> uncheckedFields = new TreeSet<>(fields.keySet());
    uncheckedFields.removeIf(name ->
        EXEMPT_FIELDS.contains(name)
            || name.startsWith("x-ignore-")
            || name.startsWith(AmzHeaders.CHECKSUM_PREFIX));
    PostPolicy policy = new PostPolicy(0, Long.MAX_VALUE);
    for (JsonNode condition : document.path("conditions")) {
      if (condition.isObject() && condition.size() == 1) {
        var entry = condition.properties().iterator().next();
        uncheckedFields.remove(
            checkField(fields, "eq", "$" + entry.getKey(), getText(entry.getValue())));
      } else if (!condition.isArray() || condition.size() != 3) {
        throw createInvalid("a condition must have one property or three elements");
      } else if (getText(condition.path(0)).equalsIgnoreCase("content-length-range")) {
        policy =
            new PostPolicy(
                Math.max(policy.minFileBytes, getSize(condition.path(1))),
                Math.min(policy.maxFileBytes, getSize(condition.path(2))));
      } else {
        uncheckedFields.remove(
            checkField(
                fields,
                getText(condition.path(0)),
                getText(condition.path(1)),
                getText(condition.path(2))));
      }
    }
    if (!uncheckedFields.isEmpty()) {
      throw createDenial("it has no condition for the fields " + uncheckedFields);
    }
    return policy;
  }

  /** Checks one condition, and returns the name of its field. */
  private static String checkField(
      Map<String, String> fields, String operator, String variable, String expected) {
    if (!variable.startsWith("$")) {
      throw createDenial("the variable " + variable + " does not start with $");
    }
    String name = variable.substring(1).toLowerCase(Locale.ROOT);
    String actual = fields.getOrDefault(name, "");
    boolean satisfied =
        switch (operator.toLowerCase(Locale.ROOT)) {
          case "eq" -> actual.equals(expected);
          // Browsers use the last media type of a list, so each one must match.
          case "starts-with" ->
              name.equals("content-type")
                  ? Stream.of(actual.split(",", -1))
                      .allMatch(type -> type.trim().startsWith(expected))
                  : actual.startsWith(expected);
          default -> throw createInvalid("the operator " + operator + " is unknown");
        };
    if (!satisfied) {
      throw createDenial(
          "the condition [" + operator + ", " + variable + ", " + expected + "] does not hold");
    }
    return name;
  }

  private static String getText(JsonNode node) {
    if (!node.isValueNode() || node.isNull()) {
      throw createInvalid("a required value is missing or is not text");
    }
    return node.asString();
  }

  private static long getSize(JsonNode node) {
    long size = Decimals.parse(getText(node));
    if (size < 0) {
      throw createInvalid("content-length-range requires two non-negative integers");
    }
    return size;
  }

  private static S3Exception createInvalid(String reason) {
    return S3Error.INVALID_POLICY_DOCUMENT.withMessage("The policy is invalid: " + reason + ".");
  }

  private static S3Exception createDenial(String reason) {
    return S3Error.ACCESS_DENIED.withMessage("The policy denies the upload: " + reason + ".");
  }
}
