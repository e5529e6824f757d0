package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.Command;
import dev.tessera.rpc.RpcException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Keeps an abandoned bucket change from undoing a later one, during one period of leadership. A
 * gateway fetches a deadline before it finds its client still connected, so a change that began
 * after a disconnect has a higher deadline than the abandoned one.
 */
final class BucketChangeFence {
  private static final long LIFETIME_MILLIS = 5_000;

  private final NavigableSet<Long> issuedDeadlines = new TreeSet<>();
  private final Map<Target, Long> passedDeadlines = new HashMap<>();
  private long lastDeadlineMillis;

  /** A configuration document of a bucket, or its existence if {@code document} is empty. */
  private record Target(String bucketName, String document) {}

  /** Returns a deadline above all earlier ones. */
  long issueDeadline(long nowMillis) {
    issuedDeadlines.headSet(nowMillis).clear();
    lastDeadlineMillis = Math.max(lastDeadlineMillis + 1, nowMillis + LIFETIME_MILLIS);
    issuedDeadlines.add(lastDeadlineMillis);
    return lastDeadlineMillis;
  }

  /** Throws if {@code edit}, the effect of {@code command}, may undo a later change. */
  void checkOrder(Command command, Edit edit, long nowMillis) {
    Target target =
        switch (command) {
          case Command.CreateBucket create -> new Target(create.name(), "");
          case Command.StartDeletion start -> new Target(start.name(), "");
          case Command.ConfigureBucket change -> new Target(change.name(), change.document());
          default -> null;
        };
    if (target == null) {
      return;
    }
    long deadlineMillis =
        command.deadlineMillis() == Long.MAX_VALUE
            ? issueDeadline(nowMillis)
            : command.deadlineMillis();
    // This leader does not know which changes followed a deadline of an earlier one.
    boolean isKnown = issuedDeadlines.contains(deadlineMillis);
    if (!edit.changes().isEmpty()
        && (!isKnown || passedDeadlines.getOrDefault(target, 0L) > deadlineMillis)) {
      throw new RpcException(
          RpcException.Code.ABORTED,
          "A later change of bucket=%s may have preceded this one".formatted(target.bucketName()));
    }
    passedDeadlines.values().removeIf(passed -> issuedDeadlines.floor(passed) == null);
    if (isKnown) {
      passedDeadlines.merge(target, deadlineMillis, Math::max);
    }
  }
}
