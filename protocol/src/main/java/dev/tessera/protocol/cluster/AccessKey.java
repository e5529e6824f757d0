package dev.tessera.protocol.cluster;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * S3 credentials and their rights.
 *
 * @param name a label for operators
 */
public record AccessKey(String id, String secret, String name, List<Grant> grants) {
  /** A named set of {@link Action}s, which includes those of every lower rank. */
  public enum Permission {
    READ(1),
    WRITE(3),
    ADMIN(4),
    UPLOAD(2),
    NONE(0);

    private final int rank;

    Permission(int rank) {
      this.rank = rank;
    }

    public boolean includesAction(Action action) {
      return rank >= action.getMinPermission().rank;
    }
  }

  /**
   * Rights on the keys that start with {@code prefix}.
   *
   * @param bucket a bucket name, or {@code *} for every bucket
   * @param actions allowed in addition to those of {@code permission}
   */
  public record Grant(String bucket, String prefix, Permission permission, List<Action> actions) {
    public Grant {
      // The cluster.json of release 0.1.0 has no actions.
      actions = requireNonNullElse(actions, List.of());
    }

    public Grant(String bucket, String prefix, Permission permission) {
      this(bucket, prefix, permission, List.of());
    }

    public boolean coversBucket(String bucketName) {
      return bucket.equals("*") || bucket.equals(bucketName);
    }

    /** {@code name} is an object's key, a listing's prefix, or empty for an action on a bucket. */
    public boolean allowsAction(Action action, String bucketName, String name) {
      return coversBucket(bucketName)
          && (permission.includesAction(action) || actions.contains(action))
          && (name.startsWith(prefix) || action.getScope() == Action.Scope.BUCKET_SUMMARY);
    }

    /** Returns the permission and the additional actions, such as {@code upload+DeleteObject}. */
    public String describeRights() {
      StringJoiner rights = new StringJoiner("+");
      if (permission != Permission.NONE || actions.isEmpty()) {
        rights.add(permission.name().toLowerCase(Locale.ROOT));
      }
      actions.forEach(action -> rights.add(action.getPolicyName()));
      return rights.toString();
    }
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "AccessKey[id=" + id + ", name=" + name + ", grants=" + grants + "]";
  }
}
