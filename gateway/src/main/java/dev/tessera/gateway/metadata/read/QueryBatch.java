package dev.tessera.gateway.metadata.read;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ContentQuery;
import dev.tessera.protocol.metadata.MetadataRpc.KnownResult;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.ResultDigest;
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
    /**
     * Receives the result of {@code reader}.
     *
     * @param unchangedDigest the digest that was sent, if the result is {@link
     *     QueryResult.Unchanged}
     * @param isFirstReader true for one reader of each query
     */
    void acceptResult(
        T reader,
        CacheEntry entry,
        @Nullable ResultDigest unchangedDigest,
        @Nullable AttachedBlob blob,
        boolean isFirstReader);
  }

  static final long MAX_WAIT_MILLIS = HedgePolicy.CALL_TIMEOUT_MILLIS / 2;

  private final Map<Query, List<T>> readersByQuery;
  private final @Nullable ResultDigest[] sentDigests;

  QueryBatch(List<T> readers, Function<T, Query> getQuery) {
    readersByQuery = LinkedHashMap.newLinkedHashMap(readers.size());
    for (T reader : readers) {
      readersByQuery.computeIfAbsent(getQuery.apply(reader), _ -> new ArrayList<>(1)).add(reader);
    }
    sentDigests = new ResultDigest[readersByQuery.size()];
  }

  List<Query> listQueries() {
    return List.copyOf(readersByQuery.keySet());
  }

  /** Returns the digests that all readers of a query have. Any other reader may need the blob. */
  List<KnownResult> listKnownResults(Function<T, @Nullable ResultDigest> getDigest) {
    List<KnownResult> knownResults = new ArrayList<>();
    int queryIndex = 0;
    for (List<T> readers : readersByQuery.values()) {
      ResultDigest digest = getDigest.apply(readers.getFirst());
      for (int index = 1; digest != null && index < readers.size(); index++) {
        digest = digest.equals(getDigest.apply(readers.get(index))) ? digest : null;
      }
      if (digest != null) {
        sentDigests[queryIndex] = digest;
        knownResults.add(new KnownResult(queryIndex, digest));
      }
      queryIndex++;
    }
    return knownResults;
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
      ResultDigest sentDigest = sentDigests[results.nextIndex()];
      CacheEntry entry = new CacheEntry(response.asOf(), results.next());
      ResultDigest unchangedDigest =
          entry.result() instanceof QueryResult.Unchanged ? requireNonNull(sentDigest) : null;
      for (int index = 0; index < readers.size(); index++) {
        consumer.acceptResult(readers.get(index), entry, unchangedDigest, blob, index == 0);
      }
    });
    return unservedReaders;
  }
}
