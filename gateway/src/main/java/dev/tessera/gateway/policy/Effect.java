package dev.tessera.gateway.policy;

import dev.tessera.protocol.cluster.Action;
import java.util.List;

/** What the statements of a policy say about one action. As in IAM, a denial wins. */
public enum Effect {
  ALLOW,
  DENY,
  /** No statement applies. */
  NONE;

  /**
   * {@code name} is the object's key, and is ignored unless {@code action} applies to an object.
   */
  static Effect evaluateStatements(
      List<Statement> statements,
      Action action,
      String bucket,
      String name,
      RequestContext context) {
    String resource = Statement.formatResource(action, bucket, name);
    Effect effect = NONE;
    for (int index = 0; index < statements.size(); index++) {
      Statement statement = statements.get(index);
      if (statement.appliesTo(action, resource, context)) {
        if (statement.deny()) {
          return DENY;
        }
        effect = ALLOW;
      }
    }
    return effect;
  }
}
