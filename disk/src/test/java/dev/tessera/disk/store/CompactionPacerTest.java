package dev.tessera.disk.store;

import static dev.tessera.disk.store.CompactionPacer.MAX_BYTES_PER_SECOND;
import static dev.tessera.disk.store.CompactionPacer.MIN_BYTES_PER_SECOND;
import static dev.tessera.disk.store.CompactionPacer.computeRate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.WriteSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

class CompactionPacerTest {
  private static final long MIB = 1 << 20;

  @Test
  void followsTheWritesOrTheBacklog() {
    assertThat(computeRate(0, 0, 0)).isEqualTo(MIN_BYTES_PER_SECOND);
    assertThat(computeRate(10 * MIB, 600 * MIB, 12)).isEqualTo(40 * MIB);
    assertThat(computeRate(10 * MIB, 6_000 * MIB, 12)).isEqualTo(100 * MIB);
  }

  @Test
  void liftsTheLimitBeforeWritesAreDelayed() {
    assertThat(computeRate(0, 0, CompactionPacer.LEVEL0_SLOWDOWN_FILE_COUNT - 2))
        .isGreaterThanOrEqualTo(1_024 * MIB);
    assertThat(computeRate(0, Long.MAX_VALUE, Integer.MAX_VALUE)).isEqualTo(MAX_BYTES_PER_SECOND);
  }

  /** Otherwise the deletions in those tables would never free their space. */
  @Test
  void compactsTheCollectedTablesOnceTheStoreIsQuiet(@TempDir Path directory) throws IOException {
    int tableCount = CompactionPacer.BUSY_LEVEL0_FILE_COUNT - 1;
    try (StoreOptions options = new StoreOptions(64 * MIB);
        RocksDbStore store =
            new RocksDbStore(directory.resolve("state"), options, failure -> fail(failure))) {
      for (int index = 1; index <= tableCount; index++) {
        WriteSet changes = new WriteSet();
        changes.put(new byte[] {1}, new byte[] {(byte) index});
        store.write(changes, index);
        store.updateCompactionTrigger(1);
        store.flushRows(1);
      }
      assertThat(store.listTableFiles()).hasSize(tableCount);

      store.updateCompactionTrigger(1);

      await().until(() -> store.listTableFiles().size() < CompactionPacer.QUIET_LEVEL0_FILE_COUNT);
      assertThat(store.get(new byte[] {1})).containsExactly(tableCount);
    }
  }

  @Test
  void limitsCompactionsButNotFlushes(@TempDir Path directory)
      throws IOException, RocksDBException {
    byte[] value = new byte[100_000];
    new Random(1).nextBytes(value);
    try (StoreOptions options = new StoreOptions(64 * MIB);
        FlushOptions flush = new FlushOptions()) {
      Database database = new Database(directory, options, failure -> fail(failure));
      try {
        for (int index = 0; index < 2; index++) {
          database.rocks.put(options.writeOptions, new byte[] {1}, value);
          database.rocks.put(options.writeOptions, new byte[] {2}, value);
          database.rocks.flush(flush);
        }
        assertThat(database.pacer.limiter.getTotalBytesThrough()).isLessThan(value.length);

        database.rocks.compactRange();

        assertThat(database.pacer.limiter.getTotalBytesThrough()).isGreaterThan(value.length);
      } finally {
        database.close();
      }
    }
  }
}
