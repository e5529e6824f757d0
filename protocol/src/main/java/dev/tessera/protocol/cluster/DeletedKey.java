package dev.tessera.protocol.cluster;

import dev.tessera.rpc.WireVersions;
import java.util.List;

/**
 * An access key that was deleted while groups may still hold the rows of its SDK calls. It grants
 * nothing. Its secret lets a gateway look for the call of a write that it rejects.
 *
 * @param baseVersion the version of the state to which it was added
 */
public record DeletedKey(String id, String secret, long baseVersion) {
  /** From this wire version, the state lists deleted keys. */
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /** Returns a key without grants that verifies the same signatures. */
  public AccessKey toAccessKey() {
    return new AccessKey(id, secret, "", List.of());
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "DeletedKey[id=" + id + ", baseVersion=" + baseVersion + "]";
  }
}
