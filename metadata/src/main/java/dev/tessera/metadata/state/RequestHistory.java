package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The results on recent write requests, which make a retry harmless. Each batch stores one row, and
 * the row goes when every deadline in it has passed. An ID is in at most one row, so the index in
 * memory depends only on the stored rows.
 */
public final class RequestHistory {
  private static final Codec<Row> CODEC = Codec.of(Row.class);

  /**
   * The results of the mutations of a request.
   *
   * @param statuses stands for {@code results} if those have nothing but a status
   * @param deadlineMillis on the group's clock; relative to that clock in a range move
   */
  public record RequestResult(
      WriteRequest.Id id,
      List<MutationStatus> statuses,
      List<MutationResult> results,
      long deadlineMillis) {
    static RequestResult of(WriteRequest.Id id, List<MutationResult> results, long deadlineMillis) {
      List<MutationStatus> statuses = new ArrayList<>(results.size());
      for (MutationResult result : results) {
        if (!result.equals(MutationResult.of(result.status()))) {
          return new RequestResult(id, List.of(), results, deadlineMillis);
        }
        statuses.add(result.status());
      }
      return new RequestResult(id, statuses, List.of(), deadlineMillis);
    }

    List<MutationResult> getResults() {
      return statuses.isEmpty() ? results : statuses.stream().map(MutationResult::of).toList();
    }
  }

  record Row(long version, long lastDeadlineMillis, List<RequestResult> results) {}

  private final Map<WriteRequest.Id, RequestResult> resultsById = new HashMap<>();
  private final Queue<Row> rows = new ArrayDeque<>();
  private final List<RequestResult> unsavedResults = new ArrayList<>();
  private final byte table;
  private final int maxResultCount;
  private long unsavedDeadlineMillis;

  /** Above {@code maxResultCount}, the oldest rows are dropped before their deadlines. */
  RequestHistory(byte table, int maxResultCount) {
    this.maxResultCount = maxResultCount;
    this.table = table;
  }

  void restore(KeyValueView view) {
    resultsById.clear();
    rows.clear();
    RowKeys.getNumberedRows(table, 0, Long.MAX_VALUE)
        .forEachRow(
            view,
            (_, value) -> {
              Row row = CODEC.decode(value);
              rows.add(row);
              row.results().forEach(result -> resultsById.put(result.id(), result));
            });
  }

  boolean isEmpty() {
    return resultsById.isEmpty();
  }

  @Nullable List<MutationResult> findResult(WriteRequest.Id id) {
    RequestResult result = resultsById.get(id);
    return result == null ? null : result.getResults();
  }

  /** Returns unexpired results, with deadlines relative to {@code clockMillis}. */
  List<RequestResult> listNewestResults(int maxCount, long clockMillis) {
    List<RequestResult> results =
        rows.stream()
            .flatMap(row -> row.results().stream())
            .filter(result -> result.deadlineMillis() >= clockMillis)
            .map(result ->
                new RequestResult(
                    result.id(),
                    result.statuses(),
                    result.results(),
                    result.deadlineMillis() - clockMillis))
            .sorted(Comparator.comparingLong(RequestResult::deadlineMillis))
            .toList();
    return results.subList(Math.max(0, results.size() - maxCount), results.size());
  }

  /** Does nothing if {@code id} already has a result. */
  void addResult(WriteRequest.Id id, List<MutationResult> results, long deadlineMillis) {
    RequestResult result = RequestResult.of(id, results, deadlineMillis);
    if (resultsById.putIfAbsent(id, result) != null) {
      return;
    }
    unsavedResults.add(result);
    unsavedDeadlineMillis = Math.max(unsavedDeadlineMillis, deadlineMillis);
  }

  /** Stores the results of the batch with {@code version}, and drops the expired ones. */
  void saveBatch(long version, long clockMillis, WriteSet changes) {
    while (!rows.isEmpty()
        && (rows.element().lastDeadlineMillis() < clockMillis
            || resultsById.size() > maxResultCount)) {
      Row expired = rows.remove();
      expired.results().forEach(result -> resultsById.remove(result.id()));
      changes.delete(RowKeys.getNumberedRow(table, expired.version()));
    }
    if (!unsavedResults.isEmpty()) {
      Row row = new Row(version, unsavedDeadlineMillis, List.copyOf(unsavedResults));
      rows.add(row);
      changes.put(RowKeys.getNumberedRow(table, version), CODEC.encode(row));
      unsavedResults.clear();
      unsavedDeadlineMillis = 0;
    }
  }
}
