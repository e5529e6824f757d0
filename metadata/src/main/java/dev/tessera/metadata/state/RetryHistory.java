package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The results of SDK calls that needed a retry. An earlier attempt that arrives afterwards gets
 * that result and changes nothing, even if a proxy or a partition has hidden that its client is
 * gone. A first attempt stores nothing. From wire version 3, the {@link CallHistory} gets the new
 * results instead.
 *
 * <p>The records of a call form a Fenwick tree over its attempt numbers. Attempt n stores at most
 * one for each set bit of n, and exactly the attempts below n look up one of those.
 */
public final class RetryHistory {
  /** Three times the longest life of a write in a gateway. */
  private static final long RETENTION_MILLIS = 60_000;

  private static final int MAX_MOVED_RESULT_COUNT = 65_536;

  /** Bounds the heap that clients can fill with retries. */
  static final int MAX_RESULT_COUNT = 262_144;

  /** After any other result, the mutation is sent again, or the gateway records a rejection. */
  static final Set<MutationStatus> FINAL_STATUSES =
      Set.of(MutationStatus.OK, MutationStatus.PRECONDITION_FAILED, MutationStatus.NO_SUCH_KEY);

  private static final List<MutationResult> ABORTED =
      List.of(MutationResult.of(MutationStatus.ATTEMPT_ABORTED));

  private final RequestHistory results =
      new RequestHistory(RowKeys.RETRY_HISTORY, MAX_RESULT_COUNT);

  /** Returns the newest results, for the destination of a range move. */
  public static List<RequestHistory.RequestResult> readNewestResults(KeyValueView view) {
    RetryHistory history = new RetryHistory();
    history.restore(view);
    return history.results.listNewestResults(
        MAX_MOVED_RESULT_COUNT, GroupState.readFrom(view).clockMillis());
  }

  void restore(KeyValueView view) {
    results.restore(view);
  }

  /** Returns the result of a later attempt for the same mutation, or else for the same call. */
  @Nullable MutationResult findResult(Invocation invocation) {
    if (results.isEmpty()) {
      return null;
    }
    List<MutationResult> stored = findLaterResult(invocation.hash(), invocation.attemptNumber());
    if (stored == null) {
      stored = findLaterResult(invocation.callHash(), invocation.attemptNumber());
    }
    return stored == null ? null : stored.getFirst();
  }

  private @Nullable List<MutationResult> findLaterResult(long hash, int attemptNumber) {
    if (attemptNumber == 0) {
      return results.findResult(new WriteRequest.Id(hash, 0));
    }
    List<MutationResult> stored = null;
    for (int node = attemptNumber + 1;
        stored == null && node <= Invocation.MAX_ATTEMPT_NUMBER;
        node += Integer.lowestOneBit(node)) {
      stored = results.findResult(new WriteRequest.Id(hash, node));
    }
    return stored;
  }

  /**
   * Stores the {@code result} of {@code mutation} for the attempts that may precede {@code
   * invocation}.
   */
  void addResult(
      Invocation invocation, Mutation mutation, MutationResult result, long clockMillis) {
    if (invocation.attemptNumber() == 1 || !FINAL_STATUSES.contains(result.status())) {
      return;
    }
    int number = invocation.attemptNumber();
    int[] nodes =
        number == 0
            ? new int[] {0}
            : IntStream.iterate(number, node -> node > 1, node -> node - Integer.lowestOneBit(node))
                .toArray();
    long deadlineMillis = clockMillis + RETENTION_MILLIS;
    for (int node : nodes) {
      if (!(mutation instanceof Mutation.CheckAttempt)) {
        results.addResult(
            new WriteRequest.Id(invocation.hash(), node), List.of(result), deadlineMillis);
      }
      // Without attempt numbers, other content may be a new call that reuses the ID.
      if (number != 0) {
        results.addResult(
            new WriteRequest.Id(invocation.callHash(), node), ABORTED, deadlineMillis);
      }
    }
  }

  void addMovedResults(List<RequestHistory.RequestResult> moved, long clockMillis) {
    moved.forEach(result ->
        results.addResult(result.id(), result.getResults(), clockMillis + result.deadlineMillis()));
  }

  void saveBatch(long version, long clockMillis, WriteSet changes) {
    results.saveBatch(version, clockMillis, changes);
  }
}
