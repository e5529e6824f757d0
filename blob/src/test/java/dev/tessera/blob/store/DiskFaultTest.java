package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.FileDamage;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store rebuilds a damaged index, and reports a stalled disk. */
class DiskFaultTest extends BlobStoreFixture {
  enum Damage {
    DELETE,
    FLIP_BIT
  }

  /** Returns blobs whose rows are in a table file of the closed index. */
  private List<BlobRef> fillAndCloseStore() throws IOException {
    List<BlobRef> blobs = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      blobs.addAll(writeBlobs(1_000, 10));
    }
    store.close();
    openStore();
    store.close();
    return blobs;
  }

  private Path findIndexFile(String pattern) throws IOException {
    return DurableFiles.listDirectory(directory.resolve("index")).stream()
        .filter(path -> path.getFileName().toString().matches(pattern))
        .findFirst()
        .orElseThrow();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  @ParameterizedTest
  @CsvSource({
    "CURRENT, FLIP_BIT",
    "CURRENT, DELETE",
    "MANIFEST.*, FLIP_BIT",
    "MANIFEST.*, DELETE",
    ".*sst, DELETE"
  })
  void rebuildsIndexThatCannotBeOpened(String pattern, Damage damage) throws IOException {
    List<BlobRef> blobs = fillAndCloseStore();
    Path file = findIndexFile(pattern);
    switch (damage) {
      case DELETE -> Files.delete(file);
      case FLIP_BIT -> flipBit(file, (int) Files.size(file) - 3);
    }
    openStore();
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void rebuildsIndexAfterALookupHasFoundACorruptBlock() throws IOException {
    List<BlobRef> blobs = fillAndCloseStore();
    flipBit(findIndexFile(".*sst"), 20_000);
    openStore();
    store.getIndex().checkIntact();
    assertThatThrownBy(() -> blobs.forEach(this::readBlob))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(store.getIndex()::checkIntact).hasMessageContaining("next start rebuilds");

    store.close();
    openStore();
    store.getIndex().checkIntact();
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void keepsCountersExactWhereverTheManifestIsTruncated() throws IOException {
    List<BlobRef> blobs = new ArrayList<>(writeBlobs(100, 10));
    store.close();
    openStore();
    blobs.addAll(writeBlobs(100, 10));
    store.getIndex().indexQueuedCommits();
    Path root = directory;
    Path original = copyIndex();
    long length = Files.size(findIndexFile("MANIFEST.*"));
    // The steps are shorter than the record of a table file, and few end between two records.
    for (long cutLength = 3; cutLength < length; cutLength += 53) {
      store.close();
      directory = Files.createTempDirectory(root, "image");
      copyFiles(original.resolve("index"), directory.resolve("index"));
      copyFiles(root.resolve("segments"), directory.resolve("segments"));
      try (FileChannel manifest =
          FileChannel.open(findIndexFile("MANIFEST.*"), StandardOpenOption.WRITE)) {
        manifest.truncate(length - cutLength);
      }
      openStore();
      assertStatus(blobs, ReadStatus.FOUND);
      assertThat(store.getIndex().getVolume(1).blobCount()).isEqualTo(blobs.size());
    }
  }

  /** With one restart, the lost table file has the first write; with more, a later one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsCountersExactIfTheManifestEndsBetweenTwoRecords(int restartCount) throws IOException {
    List<BlobRef> blobs = new ArrayList<>(writeBlobs(100, 10));
    for (int count = 0; count < restartCount; count++) {
      store.close();
      openStore();
      blobs.addAll(writeBlobs(100, 10));
    }
    store.getIndex().indexQueuedCommits();
    Path root = directory;
    Path original = copyIndex();
    for (int length : FileDamage.listRecordOffsets(findIndexFile("MANIFEST.*"))) {
      store.close();
      directory = Files.createTempDirectory(root, "image");
      copyFiles(original.resolve("index"), directory.resolve("index"));
      copyFiles(root.resolve("segments"), directory.resolve("segments"));
      Path manifest = findIndexFile("MANIFEST.*");
      Files.write(manifest, Arrays.copyOf(Files.readAllBytes(manifest), length));
      openStore();
      assertStatus(blobs, ReadStatus.FOUND);
      assertThat(store.getIndex().getVolume(1).blobCount()).isEqualTo(blobs.size());
    }
  }

  @Test
  void keepsIndexThatIsOnlyLocked() throws IOException {
    List<BlobRef> blobs = writeBlobs(3, 10);
    store.getIndex().deleteBlobs(blobs, _ -> false);
    assertThatThrownBy(() -> new BlobIndex(directory.resolve("index")))
        .hasMessageContaining("lock");
    store.close();
    openStore();
    assertStatus(blobs, ReadStatus.DELETED);
  }

  @Test
  void rejectsBlobsWhileNoInodeIsFree() throws IOException {
    files.lacksInodes = true;
    // False would mean a full disk, around which a gateway does not write.
    assertThatThrownBy(() -> appendBlobs(createBlobs(1, 10)).join())
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(RpcException.Code.UNAVAILABLE));
    BlobRef copy = createBlobs(1, 10).getFirst();
    assertThat(
            store
                .getCopyLog()
                .appendEntries(List.of(new BlobLog.Entry(copy, encodeBlob(copy), null)))
                .join())
        .isFalse();

    files.lacksInodes = false;
    assertStatus(writeBlobs(1, 10), ReadStatus.FOUND);
  }

  @Test
  void marksNoRecordCorruptWhileNoFileDescriptorIsFree() throws IOException {
    List<BlobRef> blobs = writeBlobs(1, 10);
    int segmentId = store.getIndex().findLocation(blobs.getFirst()).segmentId();
    files.lacksDescriptors = true;

    assertThatThrownBy(() -> new SegmentReader(store).readSegment(segmentId, (_, _) -> true))
        .isInstanceOf(RpcException.class);
    assertThatThrownBy(() -> readBlob(blobs.getFirst())).isInstanceOf(RpcException.class);
    assertThat(store.getCorruptRecords().countCorrupt()).isZero();
  }

  @Test
  void reportsACommitThatStalls() {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    files.syncPermit = permit;
    assertThat(store.isDiskSlow()).isFalse();
    CompletableFuture<Boolean> stored = appendBlobs(createBlobs(1, 10));
    try {
      await().atMost(Duration.ofMinutes(1)).until(store::isDiskSlow);
    } finally {
      permit.complete(null);
    }
    assertThat(stored.join()).isTrue();
  }
}
