package dev.tessera.protocol.cluster;

import java.util.List;

/**
 * S3 credentials and their rights.
 *
 * @param name a label for operators
 */
public record AccessKey(String id, String secret, String name, List<Grant> grants) {
  /** Each permission includes those before it. */
  public enum Permission {
    READ,
    WRITE,
    ADMIN
  }

  /**
   * A permission on the keys that start with {@code prefix}.
   *
   * @param bucket a bucket name, or {@code *} for every bucket
   */
  public record Grant(String bucket, String prefix, Permission permission) {}

  /** Omits the secret. */
  @Override
  public String toString() {
    return "AccessKey[id=" + id + ", name=" + name + ", grants=" + grants + "]";
  }
}
