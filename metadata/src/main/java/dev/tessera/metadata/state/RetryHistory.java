package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The results of SDK calls that needed a retry. An earlier attempt that arrives afterwards gets
 * that result and changes nothing, even if a proxy or a partition has hidden that its client is
 * gone. A first attempt stores nothing.
 */
public final class RetryHistory {
  /** Three times the longest life of a write in a gateway. */
  private static final long RETENTION_MILLIS = 60_000;

  private static final int MAX_EARLIER_ATTEMPT_COUNT = 10;
  private static final int MAX_MOVED_RESULT_COUNT = 65_536;

  /** Bounds the heap that clients can fill with retries. */
  static final int MAX_RESULT_COUNT = 262_144;

  /** After any other result, the mutation is sent again, or the gateway records a rejection. */
  private static final Set<MutationStatus> FINAL_STATUSES =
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
    int number = invocation.attemptNumber();
    List<MutationResult> stored =
        results.findResult(new WriteRequest.Id(invocation.hash(), number));
    if (stored == null) {
      stored = results.findResult(new WriteRequest.Id(invocation.callHash(), number));
    }
    return stored == null ? null : stored.getFirst();
  }

  /**
   * Stores the {@code result} of {@code mutation} for the attempts that may precede {@code
   * invocation}.
   */
  void addResult(
      Invocation invocation, Mutation mutation, MutationResult result, long clockMillis) {
    if (!FINAL_STATUSES.contains(result.status())) {
      return;
    }
    int number = invocation.attemptNumber();
    int firstNumber = number == 0 ? 0 : Math.max(1, number - MAX_EARLIER_ATTEMPT_COUNT);
    long deadlineMillis = clockMillis + RETENTION_MILLIS;
    for (int earlier = firstNumber; earlier < Math.max(1, number); earlier++) {
      if (!(mutation instanceof Mutation.CheckAttempt)) {
        results.addResult(
            new WriteRequest.Id(invocation.hash(), earlier), List.of(result), deadlineMillis);
      }
      // Without attempt numbers, other content may be a new call that reuses the ID.
      if (number != 0) {
        results.addResult(
            new WriteRequest.Id(invocation.callHash(), earlier), ABORTED, deadlineMillis);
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
