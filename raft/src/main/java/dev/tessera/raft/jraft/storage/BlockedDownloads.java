package dev.tessera.raft.jraft.storage;

import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.raft.jraft.JraftHost;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The snapshot downloads that have failed for lack of space, and are retried. Thread-safe. */
public final class BlockedDownloads {
  /** Longer than the pause between two attempts. An older sender may no longer lead. */
  static final long MAX_REQUEST_AGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Request(String senderAddress, long term, long timeNanos) {}

  private final Map<String, Request> lastRequestsByGroup = new ConcurrentHashMap<>();

  /** Records a request for a part of a snapshot. A retry has room until it fills the disk again. */
  void recordRequest(
      String groupName, String senderAddress, long term, boolean hasRoom, long nowNanos) {
    if (!hasRoom || findSender(groupName, Long.MAX_VALUE, nowNanos) != null) {
      lastRequestsByGroup.put(groupName, new Request(senderAddress, term, nowNanos));
    }
  }

  /** See {@link JraftHost#findBlockedSnapshotSender}. */
  public @Nullable String findSender(String groupName, long appliedTerm, long nowNanos) {
    Request request = lastRequestsByGroup.get(groupName);
    return request == null
            || nowNanos - request.timeNanos() > MAX_REQUEST_AGE_NANOS
            || AcceptanceTerms.followsAcceptance(request.term(), appliedTerm)
        ? null
        : request.senderAddress();
  }
}
