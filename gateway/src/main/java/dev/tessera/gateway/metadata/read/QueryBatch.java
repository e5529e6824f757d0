package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The readers of one request to a replica. Those of one query share its result, which is safe
 * because the request is sent after all of them arrived.
 */
final class QueryBatch<T> {
  interface ResultConsumer<T> {
    /** {@code isFirstReader} is true for one reader of each query. */
    void acceptResult(T reader, CacheEntry entry, boolean isFirstReader);
  }

  private final Map<Query, List<T>> readersByQuery;

  QueryBatch(List<T> readers, Function<T, Query> getQuery) {
    readersByQuery = LinkedHashMap.newLinkedHashMap(readers.size());
    for (T reader : readers) {
      readersByQuery.computeIfAbsent(getQuery.apply(reader), _ -> new ArrayList<>(1)).add(reader);
    }
  }

  ReadRequest createRequest(
      int groupId, int epoch, List<ObjectKey> sampledKeys, int unvalidatedReadCount) {
    return new ReadRequest(
        groupId,
        List.copyOf(readersByQuery.keySet()),
        HedgePolicy.CALL_TIMEOUT_MILLIS / 2,
        epoch,
        sampledKeys,
        unvalidatedReadCount);
  }

  /**
   * Passes each reader's result to {@code consumer}.
   *
   * @return the readers whose results did not fit the response
   */
  List<T> distributeResults(ReadResponse response, ResultConsumer<T> consumer) {
    Iterator<QueryResult> results = response.results().iterator();
    List<T> unservedReaders = new ArrayList<>();
    readersByQuery.forEach((_, readers) -> {
      if (!results.hasNext()) {
        unservedReaders.addAll(readers);
        return;
      }
      CacheEntry entry = new CacheEntry(response.asOf(), results.next());
      for (int index = 0; index < readers.size(); index++) {
        consumer.acceptResult(readers.get(index), entry, index == 0);
      }
    });
    return unservedReaders;
  }
}
