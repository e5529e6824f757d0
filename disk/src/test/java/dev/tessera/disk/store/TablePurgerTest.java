package dev.tessera.disk.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.FileSearch;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.WriteSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TablePurgerTest {
  private static final byte[] FIRST_KEY = {0};

  @TempDir Path directory;
  private final StoreOptions options = new StoreOptions(32 << 20);
  private final Random random = new Random(1);
  private RocksDbStore store;
  private long logIndex;

  @BeforeEach
  void openStore() throws IOException {
    store = new RocksDbStore(directory.resolve("state"), options, failure -> {});
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    options.close();
  }

  @Test
  void removesDeletedKeysAndValuesFromTablesAndManifests() throws IOException {
    List<String> removed = new ArrayList<>();
    Map<String, String> kept = new TreeMap<>();
    for (int round = 0; round < 3; round++) {
      WriteSet changes = new WriteSet();
      for (int index = 0; index < 50; index++) {
        String key = (char) ('a' + round) + drawText();
        kept.put(key, drawText());
        changes.put(key.getBytes(UTF_8), kept.get(key).getBytes(UTF_8));
      }
      store.write(changes, ++logIndex);
      store.flushRows(0);
    }
    WriteSet removals = new WriteSet();
    List<String> keys = List.copyOf(kept.keySet());
    // The first and last keys of tables are in the manifest too.
    for (String key : List.of(keys.get(0), keys.get(49), keys.get(70), keys.get(149))) {
      removals.delete(key.getBytes(UTF_8));
      removed.addAll(List.of(key.substring(8), kept.remove(key)));
    }
    removals.deleteRange(keys.get(90).getBytes(UTF_8), "c".getBytes(UTF_8));
    keys.subList(90, 100)
        .forEach(key -> removed.addAll(List.of(key.substring(8), kept.remove(key))));
    removed.add(kept.put(keys.get(20), "new"));
    removals.put(keys.get(20).getBytes(UTF_8), "new".getBytes(UTF_8));
    store.write(removals, ++logIndex);
    assertThat(FileSearch.findTexts(directory, removed)).containsOnlyKeys(removed);

    assertThat(store.canPurge(store.preparePurge())).isTrue();
    int sliceCount = 0;
    for (byte[] start = FIRST_KEY; start != null; start = store.purgeSlice(start, 1)) {
      sliceCount++;
    }
    List<Path> replaced = store.listReplacedFiles();
    store.write(new WriteSet(), ++logIndex);
    store.flushRows(0);

    assertThat(sliceCount).isGreaterThan(1);
    await().until(() -> store.retainReplacedFiles(replaced).isEmpty());
    assertThat(FileSearch.findTexts(directory, removed)).isEmpty();
    kept.forEach((key, value) ->
        assertThat(store.get(key.getBytes(UTF_8))).asString(UTF_8).isEqualTo(value));
  }

  @Test
  void waitsForASnapshotFromBeforeTheDeletion() {
    WriteSet changes = new WriteSet();
    changes.put(new byte[] {1}, new byte[] {1});
    store.write(changes, ++logIndex);
    long sequence;
    try (KeyValueStore.Snapshot _ = store.openSnapshot()) {
      WriteSet removals = new WriteSet();
      removals.delete(new byte[] {1});
      store.write(removals, ++logIndex);
      sequence = store.preparePurge();
      assertThat(store.canPurge(sequence)).isFalse();
    }
    try (KeyValueStore.Snapshot _ = store.openSnapshot()) {
      assertThat(store.canPurge(sequence)).isTrue();
    }
  }

  private String drawText() {
    byte[] bytes = new byte[24];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
