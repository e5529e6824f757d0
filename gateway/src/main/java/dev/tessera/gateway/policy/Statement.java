package dev.tessera.gateway.policy;

import dev.tessera.protocol.cluster.Action;
import java.util.List;

/**
 * One rule of a policy. Session tokens store these records.
 *
 * @param actionBits the union of {@link #toBit} of its actions
 * @param resources patterns for {@code bucket} or {@code bucket/key}
 */
public record Statement(
    boolean deny, long actionBits, List<TextPattern> resources, List<Condition> conditions) {
  /**
   * A test of one value of a request. An absent value matches none of the {@code values}.
   *
   * @param parameter the {@link ConditionKey#getLocalName}
   * @param ifExists whether an absent value satisfies the condition; never in a session token
   */
  public record Condition(
      String parameter, boolean negated, List<TextPattern> values, boolean ifExists) {
    private boolean isSatisfied(RequestContext context) {
      ConditionKey key = ConditionKey.ofLocalName(parameter);
      if (key.isEncryptionHeader() && context.continuesUpload()) {
        return false;
      }
      String value = context.findValue(key);
      return value == null ? ifExists || negated : negated != TextPattern.matchesAny(values, value);
    }
  }

  boolean appliesTo(Action action, String resource, RequestContext context) {
    if ((actionBits & toBit(action)) == 0 || !TextPattern.matchesAny(resources, resource)) {
      return false;
    }
    for (int index = 0; index < conditions.size(); index++) {
      if (!conditions.get(index).isSatisfied(context)) {
        return false;
      }
    }
    return true;
  }

  /** Returns what {@link #resources} must match. Only an action on an object uses {@code name}. */
  static String formatResource(Action action, String bucket, String name) {
    return action.getScope() == Action.Scope.OBJECT ? bucket + "/" + name : bucket;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  static long toBit(Action action) {
    return 1L << action.ordinal();
  }
}
