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
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The readers of one request to a replica. Those of one query share its result, which is safe
 * because the request is sent after all of them arrived.
 */
final class QueryBatch<T> {
  private final Map<Query, List<T>> readersByQuery = new LinkedHashMap<>();

  QueryBatch(List<T> readers, Function<T, Query> getQuery) {
    for (T reader : readers) {
      readersByQuery.computeIfAbsent(getQuery.apply(reader), _ -> new ArrayList<>(1)).add(reader);
    }
  }

  ReadRequest createRequest(int groupId, int epoch, List<ObjectKey> sampledKeys) {
    return new ReadRequest(
        groupId,
        List.copyOf(readersByQuery.keySet()),
        HedgePolicy.CALL_TIMEOUT_MILLIS / 2,
        epoch,
        sampledKeys);
  }

  /**
   * Passes each result to {@code onQuery} once, and then to {@code onReader} for each reader.
   *
   * @return the readers whose results did not fit the response
   */
  List<T> distributeResults(
      ReadResponse response,
      BiConsumer<Query, CacheEntry> onQuery,
      BiConsumer<T, CacheEntry> onReader) {
    Iterator<QueryResult> results = response.results().iterator();
    List<T> unservedReaders = new ArrayList<>();
    readersByQuery.forEach((query, readers) -> {
      if (!results.hasNext()) {
        unservedReaders.addAll(readers);
        return;
      }
      CacheEntry entry = new CacheEntry(response.asOf(), results.next());
      onQuery.accept(query, entry);
      readers.forEach(reader -> onReader.accept(reader, entry));
    });
    return unservedReaders;
  }
}
