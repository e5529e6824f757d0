package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.cache.CacheGeneration;
import dev.tessera.metadata.state.cache.EncodedPage;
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

class CachedPageTest {
  private static final String DEEP_PREFIX = "d/".repeat(EncodedPage.MAX_PREFIX_DEPTH);
  private static final List<String> PREFIXES =
      List.of("", "a", "a/", "a/b/", "é/", DEEP_PREFIX, DEEP_PREFIX.substring(2));

  private final TestGroup group = new TestGroup();

  /**
   * The cases cover eviction, counts and names of two length bytes, and pages that get too long.
   */
  @ParameterizedTest
  @CsvSource({"16384, 5, 1", "4194304, 5, 130", "4194304, 250, 1", "4194304, 100, 900"})
  void agreesWithScansOfOldAndNewSnapshots(int capacityBytes, int nameCount, int maxPadding) {
    Random random = new Random(1);
    EpochRecord record = group.getState().record();
    InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    CacheGeneration cache = new ObjectRowCache(capacityBytes, Arena.ofAuto()).startGeneration(0);
    Deque<KeyValueStore.Snapshot> snapshots = new ArrayDeque<>();
    int hitCount = 0;
    for (long version = 1; version <= 600; version++) {
      WriteSet changes = new WriteSet();
      for (int count = 0; count < 5; count++) {
        int number = random.nextInt(nameCount);
        String suffix = number == 0 ? "" : number + "x".repeat(number % 2 * maxPadding);
        byte[] row = RowKeys.getObjectRow(createKey(drawElement(PREFIXES, random) + suffix));
        if (random.nextInt(4) == 0) {
          changes.delete(row);
        } else {
          changes.put(row, ObjectRecord.CODEC.encode(createObject("e".repeat(random.nextInt(9)))));
        }
      }
      cache.addBatch(version, changes);
      store.write(changes, version);
      snapshots.addFirst(store.openSnapshot());
      if (snapshots.size() > 3) {
        snapshots.removeLast().close();
      }
      long snapshotVersion = version;
      for (KeyValueStore.Snapshot snapshot : snapshots) {
        Query query =
            createListing(
                drawElement(PREFIXES, random),
                drawElement(List.of("/", "/", "/", "/", "", "1x"), random),
                drawElement(List.of(0, 3, 1000, 1000, 1000, 1000), random));
        byte[] expected = readPage(snapshot, record, query);
        long viewVersion = snapshotVersion--;
        byte[] cached =
            MissingView.runOrNull(
                view -> readPage(cache.wrapView(view, viewVersion, record, false), record, query));
        if (cached != null) {
          hitCount++;
          assertThat(cached).isEqualTo(expected);
        }
        assertThat(readPage(cache.wrapView(snapshot, viewVersion, record, true), record, query))
            .isEqualTo(expected);
      }
    }
    assertThat(hitCount).isGreaterThan(50);
  }

  @Test
  void servesWithoutTheStoreAfterOneScanAndFollowsWrites() {
    Query listing = createListing("a/", "/", 1000);
    group.write(createPut("a/1", "first"));
    assertThat(group.evaluateFromCache(listing)).isNull();
    group.evaluate(listing);

    group.write(createPut("a/1", "second"), createPut("a/b/1", "third"));
    group.changeEpoch(new RangeChange.Keep());

    assertThat(group.evaluateFromCache(listing))
        .usingRecursiveComparison()
        .isEqualTo(group.evaluate(listing));
  }

  @Test
  void dropsAPageThatIsWrittenOftenAndNeverRead() {
    Query listing = createListing("a/", "/", 1000);
    group.evaluate(listing);
    for (int count = 0; count < 200; count++) {
      group.write(createPut("a/1", "read"));
      assertThat(group.evaluateFromCache(listing)).isNotNull();
    }
    for (int count = 0; count < 200; count++) {
      group.write(createPut("a/1", "unread"));
    }
    assertThat(group.evaluateFromCache(listing)).isNull();
  }

  private static Query createListing(String prefix, String delimiter, int maxEntries) {
    return new Query.ListObjects(
        createKey(prefix), KeyRange.ofPrefix(createKey(prefix)), delimiter, maxEntries);
  }

  private static byte[] readPage(KeyValueView view, EpochRecord record, Query query) {
    QueryResult result =
        new QueryEvaluator(view, record)
            .evaluateQueries(List.of(query), ReadLimits.DEFAULT)
            .getFirst();
    return ((QueryResult.ObjectSegment) result).encodedPage();
  }

  private static <T> T drawElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
