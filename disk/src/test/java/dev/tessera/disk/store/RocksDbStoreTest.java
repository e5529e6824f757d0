package dev.tessera.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.FileDamage;
import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbStoreTest {
  private static final byte[] FIRST_KEY = {};
  private static final byte[] END_KEY = {-1, -1};

  @TempDir Path directory;
  @AutoClose private final StoreOptions options = new StoreOptions(16 << 20);
  private final Queue<IOException> failures = new ConcurrentLinkedQueue<>();
  private RocksDbStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new RocksDbStore(directory.resolve("state"), options, failures::add);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void agreesWithTheInMemoryStore() {
    Random random = new Random(1);
    Supplier<byte[]> randomKey = () -> new byte[] {(byte) (1 + 8 * random.nextInt(32))};
    InMemoryKeyValueStore model = new InMemoryKeyValueStore();
    for (int index = 1; index <= 300; index++) {
      WriteSet changes = new WriteSet();
      changes.put(randomKey.get(), new byte[] {(byte) index});
      changes.put(randomKey.get(), new byte[0]);
      changes.delete(randomKey.get());
      if (index % 10 == 0) {
        changes.deleteRange(randomKey.get(), randomKey.get());
      }
      try (KeyValueStore.Snapshot actual = store.openSnapshot();
          KeyValueStore.Snapshot expected = model.openSnapshot()) {
        store.write(changes, index);
        model.write(changes, index);
        byte[] start = randomKey.get();
        byte[] end = randomKey.get();
        byte[] target = randomKey.get();
        assertThat(listRows(actual, start, end, target))
            .isEqualTo(listRows(expected, start, end, target));
        assertThat(actual.get(start)).isEqualTo(expected.get(start));
        assertThat(actual.get(end)).isEqualTo(expected.get(end));
      }
      assertThat(listAllRows(store)).isEqualTo(listAllRows(model));
    }
  }

  @Test
  void agreesWithTheInMemoryStoreOnSpilledValues() throws IOException {
    Random random = new Random(1);
    Supplier<byte[]> randomKey = () -> new byte[] {(byte) (1 + 8 * random.nextInt(32))};
    InMemoryKeyValueStore model = new InMemoryKeyValueStore();
    for (int index = 1; index <= 60; index++) {
      WriteSet changes = new WriteSet();
      for (int count = 0; count < 20; count++) {
        byte[] value = {(byte) index, (byte) count};
        switch (random.nextInt(8)) {
          case 0 -> changes.delete(randomKey.get());
          case 1 -> changes.deleteRange(randomKey.get(), randomKey.get());
          default -> changes.put(randomKey.get(), value);
        }
        if (index % 2 == 0 && count % 10 == 0) {
          changes.putSpilled(randomKey.get(), store.spillValue(value));
        }
      }
      try (KeyValueStore.Snapshot before = store.openSnapshot()) {
        var expectedRows = listAllRows(model);
        model.write(changes, index);
        store.write(changes, index);
        assertThat(listAllRows(before)).isEqualTo(expectedRows);
      }
      assertThat(listAllRows(store)).isEqualTo(listAllRows(model));
    }
    try (var files = Files.list(directory)) {
      assertThat(files).containsExactly(directory.resolve("state"));
    }

    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    store.installCheckpoint(checkpoint, store.createCheckpoint(checkpoint));
    assertThat(store.getAppliedIndex()).isEqualTo(60);
    assertThat(listAllRows(store)).isEqualTo(listAllRows(model));
  }

  @Test
  void flushesEarlierWritesBeforeOneWithSpilledValues() {
    WriteSet earlier = new WriteSet();
    earlier.put(new byte[] {1}, new byte[] {1});
    store.write(earlier, 1);
    WriteSet spilled = new WriteSet();
    spilled.putSpilled(new byte[] {2}, store.spillValue(new byte[] {2}));
    store.write(spilled, 2);

    // A crash would otherwise leave appliedIndex=2 without the row of index 1.
    assertThat(store.listTableFiles()).hasSize(2);
  }

  @Test
  void failsInsteadOfStoringADamagedSpilledValue() throws IOException {
    WriteSet changes = new WriteSet();
    changes.putSpilled(new byte[] {1}, store.spillValue(new byte[] {1}));
    Files.write(directory.resolve("state.spill"), new byte[] {2});

    assertThatThrownBy(() -> store.write(changes, 1)).isInstanceOf(RpcException.class);
    assertThat(failures).hasSize(1).noneMatch(CorruptDataException.class::isInstance);
    assertThat(store.get(new byte[] {1})).isNull();
  }

  @Test
  void flushesOnlyFromTheMinimumRowCount() {
    WriteSet changes = new WriteSet();
    changes.put(new byte[] {1}, new byte[] {1});
    store.write(changes, 1);
    store.flushRows(3);
    assertThat(store.listTableFiles()).isEmpty();
    store.write(changes, 2);
    store.flushRows(3);
    assertThat(store.listTableFiles()).hasSize(1);
  }

  @Test
  void installsACheckpointWhileReadersRun() throws Exception {
    writeRows(1);
    List<String> expectedRows = listAllRows(store);
    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    List<String> fileNames = store.createCheckpoint(checkpoint);
    AtomicBoolean running = new AtomicBoolean(true);
    try (ExecutorService readers = Executors.newFixedThreadPool(2)) {
      List<Future<?>> results = new ArrayList<>();
      for (int reader = 0; reader < 2; reader++) {
        results.add(readers.submit(() -> readWhile(running)));
      }
      for (int round = 0; round < 10; round++) {
        writeRows(2);
        store.installCheckpoint(checkpoint, fileNames);
      }
      store.close();
      running.set(false);
      for (Future<?> result : results) {
        result.get();
      }
    }
    openStore();
    assertThat(store.getAppliedIndex()).isEqualTo(1);
    assertThat(listAllRows(store)).isEqualTo(expectedRows);
    assertThat(failures).isEmpty();
  }

  private void readWhile(AtomicBoolean running) {
    while (running.get()) {
      try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
        assertThat(snapshot.get(new byte[] {1})).isEqualTo(snapshot.get(new byte[] {100}));
        assertThat(listAllRows(snapshot)).hasSize(100);
      } catch (RpcException replaced) {
        assertThat(replaced.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE);
      }
    }
  }

  @Test
  void neverReportsARowInACorruptBlockAsAbsent() throws IOException {
    writeRows(1);
    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    List<String> fileNames = store.createCheckpoint(checkpoint);
    Path table = store.listTableFiles().getFirst();
    store.close();
    FileDamage.flipByte(table, Files.size(table) / 2);
    openStore();

    List<byte[]> keys =
        IntStream.rangeClosed(1, 100).mapToObj(key -> new byte[] {(byte) key}).toList();
    assertThatThrownBy(() -> keys.forEach(store::get)).isInstanceOf(RpcException.class);
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      assertThatThrownBy(() -> keys.forEach(snapshot::get)).isInstanceOf(RpcException.class);
    }
    assertThatThrownBy(() -> listAllRows(store)).isInstanceOf(RpcException.class);
    // A slow scan also starts a background compaction, which may meet the same corruption.
    assertThat(failures)
        .allMatch(CorruptDataException.class::isInstance)
        .filteredOn(
            failure -> !Arrays.toString(failure.getStackTrace()).contains("TombstoneCompactor"))
        .hasSize(3);
    assertThatThrownBy(() -> store.installCheckpoint(checkpoint, fileNames))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void freesTheSpaceOfDeletedRowsWithoutFurtherWrites() throws IOException {
    writeRows(1);
    store.createCheckpoint(Files.createDirectory(directory.resolve("before")));
    long fullBytes = store.estimateSize(FIRST_KEY, END_KEY);
    WriteSet deletions = new WriteSet();
    IntStream.rangeClosed(1, 100).forEach(key -> deletions.delete(new byte[] {(byte) key}));
    store.write(deletions, 2);
    store.createCheckpoint(Files.createDirectory(directory.resolve("after")));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> store.estimateSize(FIRST_KEY, END_KEY) < fullBytes / 10);
  }

  @Test
  void showsALargeWriteToEveryReaderAtOnce() throws IOException {
    Random random = new Random(1);
    Supplier<byte[]> randomKey =
        () -> new byte[] {1, (byte) random.nextInt(), (byte) random.nextInt(8)};
    InMemoryKeyValueStore model = new InMemoryKeyValueStore();
    for (int index = 1; index <= 300; index++) {
      WriteSet changes = new WriteSet();
      int changeCount = index % 7 == 0 ? 10 : 20 * BackgroundWriter.MIN_CHANGE_COUNT;
      for (int count = 0; count < changeCount; count++) {
        if (random.nextInt(3) == 0) {
          changes.delete(randomKey.get());
        } else {
          changes.put(randomKey.get(), ByteBuffer.allocate(4).putInt(random.nextInt()).array());
        }
      }
      model.write(changes, index);
      store.write(changes, index);

      if (index % 50 == 0) {
        store.close();
        openStore();
      }
      assertThat(store.getAppliedIndex()).isEqualTo(index);
      try (KeyValueStore.Snapshot snapshot = index % 3 == 0 ? store.openSnapshot() : null) {
        for (int count = 0; count < 20; count++) {
          byte[] key = randomKey.get();
          assertThat((snapshot == null ? store : snapshot).get(key)).isEqualTo(model.get(key));
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void freesTheSpaceOfADeletedRangeWithoutFurtherWrites() {
    Random random = new Random(1);
    WriteSet changes = new WriteSet();
    for (int key = 1; key <= 100; key++) {
      byte[] value = new byte[50_000];
      random.nextBytes(value);
      changes.put(new byte[] {(byte) key}, value);
    }
    store.write(changes, 1);
    store.flushRows(0);
    long fullBytes = store.getTableBytes();
    WriteSet deletion = new WriteSet();
    deletion.deleteRange(new byte[] {1}, new byte[] {96});
    store.write(deletion, 2);

    store.compactDeletedRanges(/* busyRowCount= */ 100);

    await().until(() -> store.getTableBytes() < fullBytes / 10);
    assertThat(store.get(new byte[] {96})).hasSize(50_000);
  }

  @Test
  void compactsARangeThatScansFindMostlyDeleted() {
    IntFunction<byte[]> createKey = row -> ByteBuffer.allocate(5).put((byte) 1).putInt(row).array();
    WriteSet changes = new WriteSet();
    IntStream.range(0, 50_000).forEach(row -> changes.put(createKey.apply(row), new byte[1]));
    IntStream.range(0, 50_000)
        .filter(row -> row % 500 != 0)
        .forEach(row -> changes.delete(createKey.apply(row)));
    store.write(changes, 1);
    long initialBytes = store.estimateSize(FIRST_KEY, END_KEY);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThat(listAllRows(store)).hasSize(100);
          assertThat(store.estimateSize(FIRST_KEY, END_KEY)).isLessThan(initialBytes / 100);
        });
  }

  @Test
  void reportsAMissingOrUnreadableManifestAsCorrupt() throws IOException {
    writeRows(1);
    store.close();
    Path current = directory.resolve("state/CURRENT");
    Path manifest = current.resolveSibling(Files.readString(current).strip());
    FileDamage.makeUnreadable(manifest);
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    Files.delete(manifest);
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void reportsAnyFlippedBitOfCurrentAsCorrupt() throws IOException {
    writeRows(1);
    store.close();
    Path current = directory.resolve("state/CURRENT");
    byte[] content = Files.readAllBytes(current);
    for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = content.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(current, damaged);
      assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void reportsAMissingTableAsCorrupt() throws IOException {
    writeRows(1);
    store.close();
    Files.delete(FileDamage.findFiles(directory, ".sst").getFirst());
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void doesNotReportAHeldLockAsCorrupt() {
    assertThatThrownBy(this::openStore).isExactlyInstanceOf(IOException.class);
  }

  private void writeRows(int index) {
    WriteSet changes = new WriteSet();
    byte[] value = new byte[500];
    new Random(index).nextBytes(value);
    IntStream.rangeClosed(1, 100).forEach(key -> changes.put(new byte[] {(byte) key}, value));
    store.write(changes, index);
  }

  private static List<String> listAllRows(KeyValueView view) {
    return listRows(view, FIRST_KEY, END_KEY, FIRST_KEY);
  }

  private static List<String> listRows(
      KeyValueView view, byte[] start, byte[] end, byte[] seekKey) {
    List<String> rows = new ArrayList<>();
    try (KeyValueView.Cursor cursor = view.openCursor(start, end)) {
      for (cursor.seek(seekKey); cursor.isValid(); cursor.next()) {
        rows.add(
            HexFormat.of().formatHex(cursor.getKey())
                + "="
                + HexFormat.of().formatHex(cursor.getValue()));
      }
    }
    return rows;
  }
}
