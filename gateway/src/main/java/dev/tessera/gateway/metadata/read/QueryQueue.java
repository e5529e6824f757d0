package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.metadata.Query;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The readers that wait for a request to a replica. Point reads never wait behind listings. */
final class QueryQueue<T> {
  private static final int MAX_BATCH_WEIGHT = 256;
  private static final int MAX_FULL_BATCHES_IN_FLIGHT = 2;
  private static final int SCAN_WEIGHT = 8;

  private final Function<T, Query> getQuery;
  private final BatchQueue<T> pointReads;
  private final BatchQueue<T> listings;

  QueryQueue(
      BatchLoop loop,
      String name,
      Function<T, Query> getQuery,
      Function<List<T>, CompletableFuture<?>> sender) {
    this.getQuery = getQuery;
    BatchQueue.Kind kind =
        new BatchQueue.Kind(
            name, /* hasWrites= */ false, MAX_BATCH_WEIGHT, MAX_FULL_BATCHES_IN_FLIGHT);
    pointReads = new BatchQueue<>(loop, kind, reader -> getWeight(getQuery.apply(reader)), sender);
    listings = new BatchQueue<>(loop, kind, _ -> SCAN_WEIGHT, sender);
  }

  void add(T reader) {
    selectQueue(reader).add(reader);
  }

  /** Puts {@code readers}, which a response has not served, before all others. */
  void requeue(List<T> readers) {
    readers.reversed().forEach(reader -> selectQueue(reader).addFirst(reader));
  }

  private static int getWeight(Query query) {
    return query instanceof Query.GetObject || query instanceof Query.GetLastChange
        ? 1
        : SCAN_WEIGHT;
  }

  private BatchQueue<T> selectQueue(T reader) {
    return switch (getQuery.apply(reader)) {
      case Query.GetUpload get when get.includeParts() -> listings;
      case Query.Point _, Query.GetSettings _ -> pointReads;
      case Query.Scan _ -> listings;
    };
  }
}
