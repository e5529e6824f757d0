package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ContentQuery;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one request to a replica. Those of one query share its result, which is safe
 * because the request is sent after all of them arrived.
 */
final class QueryBatch<T> {
  interface ResultConsumer<T> {
    /** {@code isFirstReader} is true for one reader of each query. */
    void acceptResult(
        T reader, CacheEntry entry, @Nullable AttachedBlob blob, boolean isFirstReader);
  }

  private final Map<Query, List<T>> readersByQuery;

  QueryBatch(List<T> readers, Function<T, Query> getQuery) {
    readersByQuery = LinkedHashMap.newLinkedHashMap(readers.size());
    for (T reader : readers) {
      readersByQuery.computeIfAbsent(getQuery.apply(reader), _ -> new ArrayList<>(1)).add(reader);
    }
  }

  ReadRequest createRequest(
      int groupId,
      int epoch,
      List<ObjectKey> sampledKeys,
      int unvalidatedReadCount,
      List<ContentQuery> contentQueries) {
    return new ReadRequest(
        groupId,
        List.copyOf(readersByQuery.keySet()),
        HedgePolicy.CALL_TIMEOUT_MILLIS / 2,
        epoch,
        sampledKeys,
        unvalidatedReadCount,
        contentQueries);
  }

  /** Returns the requests for blobs, merged for the readers of each query. */
  List<ContentQuery> listContentQueries(Function<T, @Nullable ContentRequest> getRequest) {
    List<ContentQuery> contentQueries = new ArrayList<>();
    int queryIndex = 0;
    for (List<T> readers : readersByQuery.values()) {
      ContentRequest merged = null;
      for (T reader : readers) {
        ContentRequest request = getRequest.apply(reader);
        if (request != null) {
          merged = merged == null ? request : merged.mergeWith(request);
        }
      }
      if (merged != null) {
        contentQueries.add(new ContentQuery(queryIndex, merged));
      }
      queryIndex++;
    }
    return contentQueries;
  }

  /**
   * Passes each reader's result to {@code consumer}.
   *
   * @return the readers whose results did not fit the response
   */
  List<T> distributeResults(ReadResponse response, ResultConsumer<T> consumer) {
    ListIterator<QueryResult> results = response.results().listIterator();
    @Nullable AttachedBlob[] blobs = new AttachedBlob[response.results().size()];
    response.contents().forEach(content -> blobs[content.queryIndex()] = content.blob());
    List<T> unservedReaders = new ArrayList<>();
    readersByQuery.forEach((_, readers) -> {
      if (!results.hasNext()) {
        unservedReaders.addAll(readers);
        return;
      }
      AttachedBlob blob = blobs[results.nextIndex()];
      CacheEntry entry = new CacheEntry(response.asOf(), results.next());
      for (int index = 0; index < readers.size(); index++) {
        consumer.acceptResult(readers.get(index), entry, blob, index == 0);
      }
    });
    return unservedReaders;
  }
}
