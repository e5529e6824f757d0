package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.blob.store.IndexDatabase.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's next log files are links to the device on which every write lacks space. */
class FullIndexTest {
  private static final int ROW_COUNT = 24;
  private static final byte[] VALUE = new byte[1 << 20];
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private IndexDatabase database;
  private List<Path> links;
  private final CompletableFuture<Void> writes = new CompletableFuture<>();

  @BeforeEach
  void writeUntilTheDiskIsFull() throws IOException {
    database = new IndexDatabase(directory, 1 << 20);
    links =
        IntStream.range(8, 40)
            .mapToObj(number -> directory.resolve("%06d.log".formatted(number)))
            .toList();
    for (Path link : links) {
      Files.createSymbolicLink(link, Path.of("/dev/full"));
    }
    Thread writer = Thread.ofPlatform().start(this::writeRows);
    await()
        .atMost(TIMEOUT)
        .until(() -> writes.isDone() || writer.getState() == Thread.State.TIMED_WAITING);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void readsWhileAWriteWaitsForSpaceAndThenContinues() throws IOException {
    assertThat(writes).isNotDone();
    assertThat(database.get(createKey(0))).isEqualTo(VALUE);
    CompletableFuture<Void> sync = CompletableFuture.runAsync(database::sync);

    for (Path link : links) {
      Files.deleteIfExists(link);
    }
    assertThat(writes).succeedsWithin(TIMEOUT);
    assertThat(sync).succeedsWithin(TIMEOUT);

    database.close();
    database = new IndexDatabase(directory, 1 << 20);
    IntStream.range(0, ROW_COUNT)
        .forEach(index -> assertThat(database.get(createKey(index))).isEqualTo(VALUE));
  }

  @Test
  void endsTheWaitForAShutdown() {
    assertThat(writes).isNotDone();
    database.stopWaitingForSpace();
    assertThat(writes).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("No space");
  }

  private void writeRows() {
    try {
      IntStream.range(0, ROW_COUNT)
          .forEach(index -> database.write(List.of(new Change(createKey(index), VALUE))));
      writes.complete(null);
    } catch (RuntimeException failure) {
      writes.completeExceptionally(failure);
    }
  }

  private static byte[] createKey(int index) {
    return IndexKeys.encodeId(IndexKeys.PROPERTY, index);
  }
}
