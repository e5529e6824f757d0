package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactorTest extends BlobStoreFixture {
  @Test
  void compactionRacesWithReadsAndDeletes() throws Exception {
    List<BlobRef> live = new ArrayList<>();
    List<BlobRef> garbage = new ArrayList<>();
    for (int commit = 0; commit < 40; commit++) {
      List<BlobRef> blobs = writeBlobs(30, 10_000);
      live.addAll(blobs.subList(0, 3));
      garbage.addAll(blobs.subList(3, 15));
      store.getIndex().deleteBlobs(blobs.subList(15, 30), _ -> false);
    }
    AtomicBoolean compacted = new AtomicBoolean();
    var reads =
        CompletableFuture.runAsync(
            () -> {
              while (!compacted.get()) {
                assertStatus(live, ReadStatus.FOUND);
              }
            },
            Thread.ofPlatform()::start);
    var deletes =
        CompletableFuture.runAsync(
            () -> garbage.forEach(blob -> store.getIndex().deleteBlobs(List.of(blob), _ -> false)),
            Thread.ofPlatform()::start);
    try {
      compactSegments();
      deletes.get();
      compactSegments();
    } finally {
      compacted.set(true);
    }
    reads.get();
    cutPower(copyIndex());
    assertStatus(live, ReadStatus.FOUND);
    assertStatus(garbage, ReadStatus.DELETED);
    assertThat(store.getIndex().getDiskBytes()).isLessThan(2 * 10_000L * live.size());
  }

  /** Fills one segment for each spare file with one blob for each block, and deletes them. */
  private void createSpareFiles(int fileCount) throws Exception {
    for (int index = 0; index < fileCount; index++) {
      store
          .getIndex()
          .deleteBlobs(
              writeBlobs(SEGMENT_BYTES / SegmentFormat.ALIGNMENT, BLOCK_BLOB_LENGTH), _ -> false);
    }
    new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(fileCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoversOnlyNewRecordsOfReusedFile(int reuseCount) throws Exception {
    for (int round = 0; round < reuseCount; round++) {
      createSpareFiles(1);
    }
    List<BlobRef> blobs = writeBlobs(3, BLOCK_BLOB_LENGTH);
    assertThat(files.listSpareIds()).isEmpty();
    assertThat(Files.size(files.getPath(reuseCount + 1))).isGreaterThanOrEqualTo(SEGMENT_BYTES);
    assertStatus(blobs, ReadStatus.FOUND);
    // Without the index and its tombstones, an old record that passed would count as a blob.
    cutPower(Files.createTempDirectory(directory, "image"));
    assertStatus(blobs, ReadStatus.FOUND);
    assertThat(store.getIndex().getVolume(1).blobCount()).isEqualTo(blobs.size());
  }

  @Test
  void recoversUnindexedEndOfReusedFile() throws Exception {
    createSpareFiles(1);
    List<BlobRef> blobs = new ArrayList<>(writeBlobs(3, 5_000));
    store.getIndex().indexQueuedCommits();
    store.getIndex().syncUpdates();
    Path image = copyIndex();
    blobs.addAll(writeBlobs(3, 5_000));
    cutPower(image);
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void idleLogFreesUnusedEndOfReusedFileAndContinues() throws Exception {
    store.getIndex().deleteBlobs(writeBlobs(10, 200_000), _ -> false);
    new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics).compactSegments();
    List<BlobRef> blobs = new ArrayList<>(writeBlobs(2, BLOCK_BLOB_LENGTH));
    assertThat(files.listSegmentIds()).containsExactly(2);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.size(files.getPath(2)) == 3 * SegmentFormat.ALIGNMENT);
    blobs.addAll(writeBlobs(2, 100));
    cutPower(Files.createTempDirectory(directory, "image"));
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void deletesSpareFilesWhenIdleOrShortOfSpaceOrRestarted() throws Exception {
    createSpareFiles(3);
    new Compactor(store, () -> 9, 10, Long.MAX_VALUE, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(3);
    new Compactor(store, () -> 10, 10, Long.MAX_VALUE, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(2);
    files.usableBytes = 0;
    new Compactor(store, () -> 9, 10, Long.MAX_VALUE, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(1);
    cutPower(copyIndex());
    assertThat(files.listSpareIds()).isEmpty();
  }

  @Test
  void removesSegmentWhoseFileWasDeletedBeforeCrash() throws Exception {
    store.getIndex().deleteBlobs(writeBlobs(30, 10_000), _ -> false);
    Files.delete(files.getPath(1));
    compactSegments();
    assertThat(store.getIndex().listSegments()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void syncsTheIndexBeforeItRemovesASegment(long usableBytes) throws Exception {
    store.getIndex().deleteBlobs(writeBlobs(30, 10_000), _ -> false);
    List<Boolean> syncStates = new ArrayList<>();
    files.beforeRemoval = () -> syncStates.add(store.getIndex().isSynced());
    // A full disk keeps no spare file.
    files.usableBytes = usableBytes;
    compactSegments();
    assertThat(syncStates).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void postponesARemovalWhileNoFileDescriptorIsFree(long usableBytes) throws Exception {
    store.getIndex().deleteBlobs(writeBlobs(30, 10_000), _ -> false);
    files.usableBytes = usableBytes;
    files.lacksDescriptors = true;

    // A background step is repeated only after an RpcException.
    assertThatThrownBy(this::compactSegments).isInstanceOf(RpcException.class);
    assertThatThrownBy(this::compactSegments).isInstanceOf(RpcException.class);
    assertThat(new SegmentChecker(store).getUnverifiedCount()).isZero();

    files.lacksDescriptors = false;
    new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics).compactSegments();
    assertThat(store.getIndex().listSegments()).isEmpty();
    assertThat(directory.resolve("segments")).isEmptyDirectory();
  }

  @Test
  void compactsAfterMetadataHasUsedHalfOfTheReserve() throws Exception {
    List<BlobRef> blobs = writeBlobs(30, 10_000);
    store.getIndex().deleteBlobs(blobs.subList(15, 30), _ -> false);
    long reserveBytes = files.usableBytes - store.getSpace().getFreeBytes();
    files.usableBytes = reserveBytes / 2 - (4 << 20);
    compactSegments();
    assertThat(files.getPath(1)).doesNotExist();
    assertStatus(blobs.subList(0, 15), ReadStatus.FOUND);
  }

  @Test
  void compactionClosesSegmentThatWasRead() throws Exception {
    List<BlobRef> blobs = writeBlobs(3, 10_000);
    assertStatus(blobs, ReadStatus.FOUND);
    store.getIndex().deleteBlobs(blobs, _ -> false);
    compactSegments();
    assertThat(files.readChannels).isNotEmpty().noneMatch(FileChannel::isOpen);
  }

  @Test
  void readsAfterItsChannelWasClosed() throws IOException {
    List<BlobRef> blobs = writeBlobs(3, 10_000);
    assertStatus(blobs, ReadStatus.FOUND);
    assertThat(files.readChannels).hasSize(1);
    files.readChannels.element().close();
    assertStatus(blobs, ReadStatus.FOUND);
    assertThat(listCorruptBlobs()).isEmpty();
  }

  @Test
  void compactionKeepsSegmentWithCorruptRecord() throws Exception {
    List<BlobRef> blobs = writeBlobs(30, 10_000);
    store.getIndex().deleteBlobs(blobs.subList(2, 30), _ -> false);
    try (FileChannel segment = FileChannel.open(files.getPath(1), StandardOpenOption.WRITE)) {
      segment.write(
          ByteBuffer.allocate(8), store.getIndex().findLocation(blobs.get(0)).offset() + 100);
    }
    compactSegments();
    assertThat(files.getPath(1)).exists();
    assertThat(listCorruptBlobs()).containsExactly(blobs.get(0));
    assertStatus(blobs.subList(1, 2), ReadStatus.FOUND);
  }
}
