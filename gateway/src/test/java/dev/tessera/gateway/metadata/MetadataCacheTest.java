package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataCacheTest {
  private static final Query QUERY = createQuery(0);

  private final MetadataCache cache = new MetadataCache(1 << 20, new SimpleMeterRegistry());

  @Test
  void raisesOnlyAValidEntryToThrough() {
    CacheEntry entry = new CacheEntry(1, 10, new QueryResult.Absent());

    assertThat(entry.revalidate(11, 20)).isFalse();
    assertThat(entry.revalidate(10, 5)).isTrue();
    assertThat(entry.getAsOf()).isEqualTo(10);
    assertThat(entry.revalidate(10, 20)).isTrue();
    assertThat(entry.getAsOf()).isEqualTo(20);
  }

  @Test
  void storesNoRefusal() {
    cache.putEntry(QUERY, new CacheEntry(1, 10, new QueryResult.BucketClosed()));
    cache.putEntry(QUERY, new CacheEntry(1, 10, new QueryResult.WrongRange()));

    assertThat(cache.findEntry(QUERY, 1)).isNull();
  }

  @Test
  void evictsByTheSizeOfInlineContent() {
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(1, 0, "etag"),
            new Content(new byte[1 << 14], List.of()),
            List.of(),
            List.of(),
            null,
            null);
    for (int index = 0; index < 1_000; index++) {
      cache.putEntry(
          createQuery(index),
          new CacheEntry(1, 10, new QueryResult.FoundObject(ObjectRecord.CODEC.encode(object))));
    }

    assertThat(
            IntStream.range(0, 1_000)
                .filter(index -> cache.findEntry(createQuery(index), 1) != null)
                .count())
        .isBetween(32L, 64L);
  }

  private static Query createQuery(int index) {
    return new Query.GetObject(ObjectKey.of(1, "key" + index));
  }
}
