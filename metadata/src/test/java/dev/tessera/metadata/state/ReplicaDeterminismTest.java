package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies one random log to replicas whose caches, restarts, snapshots and stores differ. */
class ReplicaDeterminismTest {
  private static final int SEED_COUNT = Integer.getInteger("determinism.seedCount", 8);
  private static final int STEP_COUNT = 500;
  private static final int LARGE_CACHE_BYTES = 1 << 20;

  /** Too small for the rows of all keys. */
  private static final int SMALL_CACHE_BYTES = 8 << 10;

  private static final Codec<ApplyResult> RESULT_CODEC = Codec.of(ApplyResult.class);
  private static final List<byte[]> CACHED_ROWS =
      Stream.concat(
              RandomCommands.NAMES.stream().map(TestGroup::createKey).map(RowKeys::getObjectRow),
              Stream.of(BucketFence.getRow(TestGroup.BUCKET_ID)))
          .toList();

  @TempDir Path directory;
  @AutoClose private final StoreOptions options = new StoreOptions(16 << 20);
  private final Set<MutationStatus> seenStatuses = EnumSet.noneOf(MutationStatus.class);
  private long logIndex;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasHaveIdenticalRowsAndResults(long seed) throws IOException {
    RandomCommands commands = new RandomCommands(seed);
    TestGroup reference = commands.getGroup();
    Random random = new Random(seed);
    try (RocksDbStore rocksDb = new RocksDbStore(directory.resolve("state"), options, _ -> {})) {
      Replica warm = new Replica(reference, new InMemoryKeyValueStore(), LARGE_CACHE_BYTES);
      Replica evicting = new Replica(reference, new InMemoryKeyValueStore(), SMALL_CACHE_BYTES);
      Replica cold = new Replica(reference, new InMemoryKeyValueStore(), SMALL_CACHE_BYTES);
      Replica installing = new Replica(reference, rocksDb, LARGE_CACHE_BYTES);
      List<Replica> replicas = List.of(warm, evicting, cold, installing);
      // The entries with which TestGroup opens its first epoch.
      applyEntry(replicas, new GroupCommand.Seal());
      applyEntry(
          replicas, reference.createOpen(1, new RangeChange.Initialize(List.of(KeyRange.ALL))));

      commands.setListener((command, expected) -> {
        assertThat(applyEntry(replicas, command))
            .as("the results of logIndex=%d", logIndex)
            .containsOnly(ByteBuffer.wrap(RESULT_CODEC.encode(expected)));
        List<ByteBuffer> expectedRows = listRows(reference.store);
        assertThat(replicas)
            .as("the rows at logIndex=%d", logIndex)
            .allMatch(replica -> listRows(replica.store).equals(expectedRows));
        recordStatuses(expected);

        warm.compareCacheWithStore();
        evicting.compareCacheWithStore();
        cold.restart();
        if (random.nextInt(200) == 0) {
          installCheckpoint(rocksDb);
          installing.machine.restore(rocksDb);
        }
      });
      for (int step = 0; step < STEP_COUNT; step++) {
        commands.applyNextCommands();
      }
    }

    assertThat(seenStatuses)
        .contains(MutationStatus.OK, MutationStatus.BATCH_FULL, MutationStatus.WRONG_RANGE);
  }

  private List<ByteBuffer> applyEntry(List<Replica> replicas, GroupCommand command) {
    byte[] entry = GroupCommand.CODEC.encode(command);
    long index = ++logIndex;
    return replicas.stream()
        .map(replica -> replica.machine.apply(index, TestGroup.TERM, entry))
        .map(result -> ByteBuffer.wrap(RESULT_CODEC.encode(result)))
        .toList();
  }

  private void recordStatuses(ApplyResult result) {
    for (WriteResult writeResult : result.writeResults()) {
      if (writeResult instanceof WriteResult.Applied applied) {
        seenStatuses.addAll(applied.getStatuses());
      }
    }
  }

  private void installCheckpoint(RocksDbStore store) {
    try {
      Path checkpoint = Files.createDirectory(directory.resolve("checkpoint" + logIndex));
      store.installCheckpoint(checkpoint, store.createCheckpoint(checkpoint));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Omits the row of the applied index, which only RocksDB has. */
  private static List<ByteBuffer> listRows(KeyValueView view) {
    List<ByteBuffer> rows = new ArrayList<>();
    new RowKeys.RowRange(new byte[] {1}, new byte[] {-1})
        .forEachRow(
            view,
            (key, value) -> rows.addAll(List.of(ByteBuffer.wrap(key), ByteBuffer.wrap(value))));
    return rows;
  }

  private static final class Replica {
    private final GroupStateMachine.Listener listener;
    private final KeyValueStore store;
    private final int cacheBytes;
    private GroupStateMachine machine;

    Replica(GroupStateMachine.Listener listener, KeyValueStore store, int cacheBytes) {
      this.listener = listener;
      this.store = store;
      this.cacheBytes = cacheBytes;
      restart();
    }

    void restart() {
      machine = new GroupStateMachine(listener, new ObjectRowCache(cacheBytes, Arena.ofAuto()));
      machine.restore(store);
    }

    /** Also fills the cache. */
    void compareCacheWithStore() {
      assertThat(
              machine.<Object[]>readSnapshot(
                  (view, _) -> CACHED_ROWS.stream().map(view::get).toArray()))
          .isEqualTo(CACHED_ROWS.stream().map(store::get).toArray());
    }
  }
}
