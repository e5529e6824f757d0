package dev.tessera.metadata.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectRowCacheTest {
  private static final EpochRecord RECORD = new TestGroup().getState().record();
  private static final List<byte[]> ROWS =
      IntStream.range(0, 300)
          .mapToObj(number -> RowKeys.getObjectRow(ObjectKey.of(1, "key-" + number)))
          .toList();

  private final ObjectRowCache cache = new ObjectRowCache(64 << 10, Arena.ofAuto());
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();

  @Test
  void agreesWithOldAndNewSnapshotsWhileItEvicts() {
    Random random = new Random(1);
    CacheGeneration generation = cache.startGeneration(0);
    Deque<KeyValueStore.Snapshot> snapshots = new ArrayDeque<>();
    for (long version = 1; version <= 500; version++) {
      WriteSet changes = new WriteSet();
      for (int count = 0; count < 10; count++) {
        byte[] row = ROWS.get(random.nextInt(1 + random.nextInt(ROWS.size())));
        byte[] value = new byte[1 + random.nextInt(random.nextInt(10) == 0 ? 4_000 : 400)];
        random.nextBytes(value);
        if (random.nextInt(4) == 0) {
          changes.delete(row);
        } else {
          changes.put(row, value);
        }
      }
      generation.addBatch(version, changes);
      store.write(changes, version);
      snapshots.addFirst(store.openSnapshot());
      if (snapshots.size() > 3) {
        snapshots.removeLast().close();
      }
      long snapshotVersion = version;
      for (KeyValueStore.Snapshot snapshot : snapshots) {
        KeyValueView view = generation.wrapView(snapshot, snapshotVersion--, RECORD, true);
        assertThat(ROWS.stream().map(view::get).toArray())
            .isEqualTo(ROWS.stream().map(snapshot::get).toArray());
      }
    }
  }

  @Test
  void servesOnlyItsOwnGenerationAndVersions() {
    WriteSet changes = new WriteSet();
    changes.put(ROWS.getFirst(), new byte[] {7});
    CacheGeneration generation = cache.startGeneration(0);
    generation.addBatch(5, changes);
    // The store lacks the row, so a value can only come from the cache.
    assertThat(generation.wrapView(store, 5, RECORD, false).get(ROWS.getFirst()))
        .containsExactly(7);
    assertThat(generation.wrapView(store, 4, RECORD, false).get(ROWS.getFirst())).isNull();
    assertThat(generation.wrapView(store, 6, RECORD, false).get(ROWS.getFirst())).isNull();
    assertThat(cache.startGeneration(5).wrapView(store, 5, RECORD, false).get(ROWS.getFirst()))
        .isNull();
  }

  @Test
  void acceptsNoFillFromASnapshotThatPrecedesABatchOrTheClose() {
    byte[] row = ROWS.getFirst();
    CacheGeneration generation = cache.startGeneration(1);
    KeyValueView view = generation.wrapView(store, 1, RECORD, true);
    generation.addBatch(2, new WriteSet());
    view.get(row);
    assertThat(generation.findRow(row, 2)).isNull();

    view = generation.wrapView(store, 2, RECORD, true);
    view.get(row);
    assertThat(generation.findRow(row, 2)).isEmpty();

    generation.close();
    view.get(ROWS.getLast());
    assertThat(generation.findRow(ROWS.getLast(), 2)).isNull();
    assertThat(generation.covers(2)).isFalse();
  }
}
