package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.cache.CacheGeneration;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.metadata.state.row.MissingView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.ObjectRecord;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pages of a large prefix, and of one without a final slash, beside writes to that prefix. */
class RangePagesTest {
  private final EpochRecord record = new TestGroup().getState().record();
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private CacheGeneration cache = createCache(4 << 20);
  private long version;

  @Test
  void keepsAPageFromItsSecondScanUntilOneOfItsKeysIsWritten() {
    writeKeys(true, "a/1", "a/2", "a/3", "a/4");
    Query page = createListing("a/", "a/", "", 2);
    scanPage(page);
    assertThat(isCached(page)).isFalse();
    scanPage(page);

    for (int index = 0; index < 100; index++) {
      writeKeys(true, "a/5" + index);
    }
    assertThat(isCached(page)).isTrue();

    writeKeys(true, "a/15");
    assertThat(isCached(page)).isFalse();
  }

  @Test
  void dropsATruncatedPageWhenTheKeyAfterItIsDeleted() {
    writeKeys(true, "a/1", "a/2", "a/9");
    Query page = createListing("a/", "a/", "", 2);
    scanPage(page);
    scanPage(page);

    writeKeys(false, "a/9");

    assertThat(isCached(page)).isFalse();
  }

  @Test
  void keepsThePageOfANamePrefixThatIsReadBetweenWritesOnBothSides() {
    writeKeys(true, "a/img-1", "a/img-2");
    Query page = createListing("a/img", "a/img", "/", 1000);
    scanPage(page);
    scanPage(page);

    for (int index = 0; index < 100; index++) {
      writeKeys(true, (index % 2 == 0 ? "a/doc-" : "a/video-") + index);
      assertThat(isCached(page)).isTrue();
    }
  }

  /** The small cache evicts the changes of a prefix before some of its pages. */
  @ParameterizedTest
  @CsvSource({"1, 8192", "2, 16384", "3, 4194304", "4, 4194304"})
  void agreesWithScansOfOldAndNewSnapshots(int seed, int capacityBytes) {
    Random random = new Random(seed);
    cache = createCache(capacityBytes);
    List<String> prefixes = List.of("", "a", "a/", "a/1", "a/2/");
    List<Query> queries =
        random
            .ints(12, 0, prefixes.size())
            .mapToObj(index ->
                createListing(
                    prefixes.get(index),
                    prefixes.get(index) + (random.nextBoolean() ? "" : random.nextInt(10)),
                    random.nextBoolean() ? "/" : "",
                    random.nextInt(5)))
            .toList();
    Deque<KeyValueStore.Snapshot> snapshots = new ArrayDeque<>();
    int hitCount = 0;
    for (int step = 0; step < 3_000; step++) {
      writeKeys(
          random.nextBoolean(),
          random
              .ints(random.nextInt(1, 3), 0, prefixes.size())
              .mapToObj(index -> prefixes.get(index) + random.nextInt(10))
              .toArray(String[]::new));
      snapshots.addFirst(store.openSnapshot());
      if (snapshots.size() > 3) {
        snapshots.removeLast().close();
      }
      long snapshotVersion = version;
      for (KeyValueStore.Snapshot snapshot : snapshots) {
        Query query = queries.get(random.nextInt(queries.size()));
        long viewVersion = snapshotVersion--;
        hitCount += isCached(query) ? 1 : 0;
        assertThat(readPage(cache.wrapView(snapshot, viewVersion, record, true), query))
            .isEqualTo(readPage(snapshot, query));
      }
    }
    assertThat(hitCount).isGreaterThan(200);
  }

  private void writeKeys(boolean isPut, String... names) {
    WriteSet changes = new WriteSet();
    version++;
    for (String name : names) {
      byte[] row = RowKeys.getObjectRow(createKey(name));
      if (isPut) {
        changes.put(row, ObjectRecord.CODEC.encode(createObject("e" + version)));
      } else {
        changes.delete(row);
      }
    }
    cache.addBatch(version, changes);
    store.write(changes, version);
  }

  private void scanPage(Query query) {
    readPage(cache.wrapView(store, version, record, true), query);
  }

  private boolean isCached(Query query) {
    byte[] cached =
        MissingView.runOrNull(
            view -> readPage(cache.wrapView(view, version, record, false), query));
    if (cached != null) {
      assertThat(cached).isEqualTo(readPage(store, query));
    }
    return cached != null;
  }

  private byte[] readPage(KeyValueView view, Query query) {
    QueryResult result =
        new QueryEvaluator(view, record)
            .evaluateQueries(List.of(query), ReadLimits.DEFAULT)
            .getFirst();
    return ((QueryResult.ObjectSegment) result).encodedPage();
  }

  private static CacheGeneration createCache(int capacityBytes) {
    return new ObjectRowCache(capacityBytes, Arena.ofAuto()).startGeneration(0);
  }

  private static Query createListing(
      String prefix, String start, String delimiter, int maxEntries) {
    return new Query.ListObjects(
        createKey(prefix),
        new KeyRange(createKey(start), createKey(prefix).getPrefixEnd()),
        delimiter,
        maxEntries);
  }
}
