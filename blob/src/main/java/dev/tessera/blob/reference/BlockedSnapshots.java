package dev.tessera.blob.reference;

import org.jspecify.annotations.Nullable;

/** The metadata snapshots for which this node's disk has had no room. Thread-safe. */
public interface BlockedSnapshots {
  BlockedSnapshots NONE = (_, _) -> null;

  /**
   * Returns the address of the Raft leader that this node's replica of {@code groupId} follows, and
   * whose snapshot it has requested within the last seconds. Returns null if none is blocked, or if
   * a disk has been accepted since {@code appliedTerm}.
   */
  @Nullable String findSenderAddress(int groupId, long appliedTerm);
}
