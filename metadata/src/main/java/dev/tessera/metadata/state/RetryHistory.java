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
  private static final int MAX_MOVED_RESULT_COUNT = 32_768;

  /** After any other result, the gateway or the SDK sends the mutation again. */
  private static final Set<MutationStatus> FINAL_STATUSES =
      Set.of(MutationStatus.OK, MutationStatus.PRECONDITION_FAILED, MutationStatus.NO_SUCH_KEY);

  private final RequestHistory results = new RequestHistory(RowKeys.RETRY_HISTORY);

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

  @Nullable MutationResult findResult(Invocation invocation, Mutation mutation) {
    List<MutationResult> stored =
        results.findResult(new WriteRequest.Id(invocation.hash(), invocation.attemptNumber()));
    if (stored == null) {
      return null;
    }
    return mutation.key().equals(Mutation.DeleteObject.ORDER_CHECK.key())
        ? MutationResult.of(MutationStatus.ATTEMPT_ABORTED)
        : stored.getFirst();
  }

  /** Stores {@code result} for the attempts that may precede {@code invocation}. */
  void addResult(Invocation invocation, MutationResult result, long clockMillis) {
    int number = invocation.attemptNumber();
    int firstNumber = number == 0 ? 0 : Math.max(1, number - MAX_EARLIER_ATTEMPT_COUNT);
    if (FINAL_STATUSES.contains(result.status())) {
      for (int earlier = firstNumber; earlier < Math.max(1, number); earlier++) {
        results.addResult(
            new WriteRequest.Id(invocation.hash(), earlier),
            List.of(result),
            clockMillis + RETENTION_MILLIS);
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
