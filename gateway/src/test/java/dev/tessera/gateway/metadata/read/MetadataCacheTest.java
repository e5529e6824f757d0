package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataCacheTest {
  private static final Query QUERY = createQuery(0);

  private final MetadataCache cache =
      new MetadataCache(1 << 20, Arena.ofAuto(), new SimpleMeterRegistry());

  @Test
  void renewsOnlyAValidEntry() {
    cache.putEntry(QUERY, 1, new CacheEntry(10, new QueryResult.Absent()));
    assertThat(findValidEntry(QUERY, 1, 11, 20)).isNull();
    assertThat(findValidEntry(QUERY, 2, 10, 20)).isNull();
    assertThat(findValidEntry(QUERY, 1, 10, 5).asOf()).isEqualTo(10);
    assertThat(findValidEntry(QUERY, 1, 10, 20).asOf()).isEqualTo(20);
    assertThat(findValidEntry(QUERY, 1, 11, 20)).isNull();
    assertThat(findValidEntry(QUERY, 1, 10, 5))
        .isEqualTo(new CacheEntry(20, new QueryResult.Absent()));
  }

  @Test
  void storesNoRejection() {
    cache.putEntry(QUERY, 1, new CacheEntry(10, new QueryResult.BucketClosed()));
    cache.putEntry(QUERY, 1, new CacheEntry(10, new QueryResult.WrongRange()));
    assertThat(hasEntry(QUERY)).isFalse();
    assertThat(findValidEntry(QUERY, 1, 0, 0)).isNull();
  }

  @Test
  void keepsPagesOfDifferentQueriesApart() {
    ObjectKey prefix = ObjectKey.of(1, "a/");
    KeyRange range = new KeyRange(prefix, prefix.getPrefixEnd());
    Query query = new Query.ListObjects(prefix, range, "/", 10);
    QueryResult page = new QueryResult.ObjectSegment(new byte[] {1, 2, 3}, range.end());
    cache.putEntry(query, 1, new CacheEntry(10, page));

    assertThat(findValidEntry(query, 1, 0, 0).result()).usingRecursiveComparison().isEqualTo(page);
    assertThat(findValidEntry(new Query.ListObjects(prefix, range, "/", 11), 1, 0, 0)).isNull();
    assertThat(findValidEntry(new Query.GetObject(prefix), 1, 0, 0)).isNull();
  }

  @Test
  void evictsByTheSizeOfInlineContent() {
    for (int index = 0; index < 1_000; index++) {
      cache.putEntry(
          createQuery(index),
          1,
          new CacheEntry(10, new QueryResult.FoundObject(new byte[1 << 14])));
    }
    assertThat(IntStream.range(0, 1_000).filter(index -> hasEntry(createQuery(index))).count())
        .isBetween(32L, 64L);
  }

  private boolean hasEntry(Query query) {
    return cache.findSummary(query, MetadataCache.createKey(query), /* needsRecord= */ false)
        != null;
  }

  private CacheEntry findValidEntry(
      Query query, int groupId, long minVersion, long renewalVersion) {
    return cache.findValidEntry(
        query, MetadataCache.createKey(query), groupId, minVersion, 0, renewalVersion);
  }

  private static Query createQuery(int index) {
    return new Query.GetObject(ObjectKey.of(1, "key" + index));
  }
}
