package dev.tessera.gateway.policy;

import dev.tessera.protocol.cluster.Action;
import java.util.List;

/**
 * The limit that a session puts on the rights of its access key. An action needs a statement that
 * allows it and none that denies it. Session tokens store this record.
 */
public record SessionPolicy(List<Statement> statements) {
  /** The policy of a session that was requested without one. */
  public static final SessionPolicy UNRESTRICTED =
      new SessionPolicy(List.of(new Statement(false, -1L, List.of(TextPattern.ANY), List.of())));

  public static SessionPolicy parse(String text) {
    return new SessionPolicy(PolicyParser.SESSION.parseStatements(text, ""));
  }

  /** See {@link Effect#evaluateStatements}. */
  public Effect evaluateAction(Action action, String bucket, String name, RequestContext context) {
    return Effect.evaluateStatements(statements, action, bucket, name, context);
  }

  /** Returns whether this policy allows {@code action} for a request without condition values. */
  public boolean allowsAction(Action action, String bucket, String name) {
    return evaluateAction(action, bucket, name, RequestContext.EMPTY) == Effect.ALLOW;
  }

  /** Returns whether this policy allows {@code action} on some key of {@code bucket}. */
  public boolean namesAnyKey(Action action, String bucket) {
    String root = bucket + "/";
    return statements.stream()
        .filter(statement -> !statement.deny())
        .flatMap(statement -> statement.resources().stream())
        .anyMatch(resource -> {
          String name =
              resource.text().startsWith(root) ? resource.text().substring(root.length()) : "";
          // Only a Deny of the whole prefix matches this suffix.
          return allowsAction(action, bucket, resource.isPrefix() ? name + '\0' : name);
        });
  }
}
