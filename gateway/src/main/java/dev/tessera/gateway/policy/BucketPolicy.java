package dev.tessera.gateway.policy;

import dev.tessera.protocol.cluster.Action;
import java.util.List;

/**
 * The rules of one bucket for every caller. A statement either denies, or makes {@code GetObject}
 * public.
 */
public record BucketPolicy(List<Statement> statements) {
  /** The name of the bucket's configuration document. */
  public static final String DOCUMENT_NAME = "policy";

  public static final int MAX_DOCUMENT_BYTES = 20 << 10;
  public static final BucketPolicy EMPTY = new BucketPolicy(List.of());
  static final BucketPolicy DENY_ALL =
      new BucketPolicy(List.of(new Statement(true, -1L, List.of(TextPattern.ANY), List.of())));

  public static BucketPolicy parse(String text, String bucket) {
    return new BucketPolicy(PolicyParser.BUCKET.parseStatements(text, bucket));
  }

  public boolean isEmpty() {
    return statements.isEmpty();
  }

  public boolean isPublic() {
    return statements.stream().anyMatch(statement -> !statement.deny());
  }

  /** See {@link Effect#evaluateStatements}. */
  public Effect evaluateAction(Action action, String bucket, String name, RequestContext context) {
    return Effect.evaluateStatements(statements, action, bucket, name, context);
  }

  BucketPolicy withoutPublicAccess() {
    return new BucketPolicy(statements.stream().filter(Statement::deny).toList());
  }
}
