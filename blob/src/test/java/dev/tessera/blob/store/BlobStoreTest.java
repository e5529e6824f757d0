package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BlobStoreTest extends BlobStoreFixture {
  @Test
  void recoversAcknowledgedBlobsThatIndexLost() throws IOException {
    Random random = new Random(1);
    List<BlobRef> live = new ArrayList<>();
    List<BlobRef> deleted = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      List<BlobRef> blobs = writeBlobs(20, 3_000);
      store.getIndex().deleteBlobs(blobs.subList(0, 5), _ -> false);
      store.getIndex().syncUpdates();
      deleted.addAll(blobs.subList(0, 5));
      live.addAll(blobs.subList(5, 20));
      Path image = copyIndex();
      for (int commit = 0; commit < 30; commit++) {
        // Records of these lengths end on, just before and just after a block boundary.
        live.addAll(
            writeBlobs(1, SegmentFormat.ALIGNMENT - SegmentFormat.HEADER_LENGTH - 5 + commit % 3));
        live.addAll(writeBlobs(random.nextInt(4), 1 + random.nextInt(20_000)));
      }
      cutPower(image);
      assertStatus(live, ReadStatus.FOUND);
      assertStatus(deleted, ReadStatus.DELETED);
      assertThat(store.getIndex().getVolume(1).blobCount()).isEqualTo(live.size());
    }
  }

  @Test
  void everyLookupSeesQueuedCommits() {
    BlobIndex index = store.getIndex();
    assertThat(index.findLocation(writeBlobs(1, 100).getFirst())).isNotNull();
    BatchKey key = BatchKey.of(writeBlobs(1, 100).getFirst());
    assertThat(index.readSummary(key).lengths()).hasSize(2);
    writeBlobs(1, 100);
    assertThat(index.listBatches(key, 1).getFirst().lengths()).hasSize(3);
    writeBlobs(1, 100);
    assertThat(index.listSegmentBlobs(1)).hasSize(4);
    List<BlobRef> retained = writeBlobs(1, 100);
    index.deleteBlobs(retained, _ -> true);
    assertStatus(retained, ReadStatus.FOUND);
  }

  @Test
  void compactsSegmentThatFormatOneIndexed() throws Exception {
    List<BlobRef> blobs = writeBlobs(30, 10_000);
    store.close();
    byte[] prefix = IndexKeys.encodeId(IndexKeys.SEGMENT_CONTENT, 1);
    try (IndexDatabase database = new IndexDatabase(directory.resolve("index"), 1 << 20)) {
      List<IndexDatabase.Change> changes = new ArrayList<>();
      database.scan(
          prefix, prefix.length, (key, _) -> changes.add(new IndexDatabase.Change(key, null)));
      byte[] batchKey = IndexKeys.encodeBatchList(List.of(BatchKey.of(blobs.getFirst())));
      changes.add(
          new IndexDatabase.Change(
              ByteBuffer.allocate(prefix.length + batchKey.length)
                  .put(prefix)
                  .put(batchKey)
                  .array(),
              new byte[0]));
      database.write(changes);
    }
    openStore();
    store.getIndex().deleteBlobs(blobs.subList(2, 30), _ -> false);
    compactSegments();
    assertThat(files.getPath(1)).doesNotExist();
    assertStatus(blobs.subList(0, 2), ReadStatus.FOUND);
  }

  @Test
  void ignoresTornTail() throws IOException {
    List<BlobRef> acknowledged = writeBlobs(3, 5_000);
    int acknowledgedLength = (int) store.getIndex().getDiskBytes();
    List<BlobRef> torn = writeBlobs(3, 5_000);
    byte[] segment = Files.readAllBytes(files.getPath(1));
    int salt = SegmentFormat.parseSalt(ByteBuffer.wrap(segment));
    for (int offset = acknowledgedLength; offset < acknowledgedLength + 15_000; offset += 512) {
      byte[] withHole = segment.clone();
      Arrays.fill(withHole, offset, offset + 512, (byte) 0);
      for (byte[] damaged : List.of(withHole, Arrays.copyOf(segment, offset))) {
        List<BlobRef> parsed =
            SegmentFormat.parseRecords(1, 0, salt, ByteBuffer.wrap(damaged)).stream()
                .map(LocatedBlob::blob)
                .toList();
        assertThat(parsed)
            .containsAll(acknowledged)
            .doesNotContain(torn.get((offset - acknowledgedLength) / 5_029));
      }
    }
    files.syncedContents.put(1, Arrays.copyOf(segment, acknowledgedLength + 7_000));
    cutPower(Files.createTempDirectory(directory, "image"));
    assertStatus(acknowledged, ReadStatus.FOUND);
    assertStatus(torn.subList(1, 3), ReadStatus.ABSENT);
    assertStatus(writeBlobs(3, 5_000), ReadStatus.FOUND);
  }

  @Test
  void verifiesOnlyBlocksOfRange() throws IOException {
    BlobRef blob = writeBlobs(1, 200_000).getFirst();
    try (FileChannel segment = FileChannel.open(files.getPath(1), StandardOpenOption.WRITE)) {
      segment.write(ByteBuffer.allocate(8), 100_000);
    }
    for (int block = 0; block < 4; block++) {
      BlobRange range = new BlobRange(blob, block, 1);
      assertThat(store.readRange(range, ByteBuffer.allocate(range.getEncodedLength())))
          .isEqualTo(block == 1 ? ReadStatus.CORRUPT : ReadStatus.FOUND);
    }
    assertThat(listCorruptBlobs()).containsExactly(blob);
  }

  @Test
  void rejectsIntactBytesOfAnotherBlob() {
    List<BlobRef> blobs = createBlobs(2, 100);
    assertThat(BlobRange.ofBlob(blobs.get(0)).verify(encodeBlob(blobs.get(0)))).isTrue();
    assertThat(BlobRange.ofBlob(blobs.get(1)).verify(encodeBlob(blobs.get(0)))).isFalse();
  }

  @Test
  void lateWriteDoesNotResurrectDeletedBlob() {
    List<BlobRef> blobs = createBlobs(2, 100);
    store.getIndex().deleteBlobs(blobs, _ -> false);
    appendBlobs(blobs).join();
    assertStatus(blobs, ReadStatus.DELETED);
    assertThat(store.getIndex().computeLiveBytes()).isZero();
  }

  @Test
  void reclaimsRetainedBlobsAfterRestartAndExpiry() throws Exception {
    List<BlobRef> blobs = writeBlobs(40, 10_000);
    store.getIndex().deleteBlobs(blobs, _ -> true);
    cutPower(copyIndex());
    store.getIndex().reclaimDeferred(_ -> true);
    compactSegments();
    assertStatus(blobs, ReadStatus.FOUND);
    store.getIndex().reclaimDeferred(_ -> false);
    compactSegments();
    assertStatus(blobs, ReadStatus.DELETED);
    assertThat(files.listSegmentIds()).isEmpty();
  }

  @Test
  void interruptedScrubReportsNoCorruption() {
    writeBlobs(3, 10_000);
    store.getIndex().indexQueuedCommits();
    Scrubber scrubber = new Scrubber(store, Long.MAX_VALUE, metrics);
    Thread.currentThread().interrupt();
    assertThatThrownBy(scrubber::scrubSegments).isInstanceOf(InterruptedException.class);
    assertThat(Thread.interrupted()).isFalse();
    assertThat(listCorruptBlobs()).isEmpty();
  }

  @Test
  void survivesDiskThatFillsDuringWrite() {
    List<BlobRef> blobs = writeBlobs(2, 100);
    files.fillDuringWrite = true;
    assertThat(appendBlobs(createBlobs(1, 100)).join()).isFalse();
    files.fillDuringWrite = false;
    files.usableBytes = 1L << 40;
    assertStatus(writeBlobs(2, 100), ReadStatus.FOUND);
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void failedSyncStopsLogAndReachesUncaughtExceptionHandler() throws Exception {
    CompletableFuture<Throwable> defect = new CompletableFuture<>();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> defect.complete(failure));
    try {
      files.failSync = true;
      List<BlobRef> blobs = createBlobs(1, 100);
      assertThatThrownBy(() -> appendBlobs(blobs).join()).hasCauseInstanceOf(RpcException.class);
      assertThat(defect.get(60, TimeUnit.SECONDS))
          .hasRootCauseMessage("Injected fdatasync failure");
      files.failSync = false;
      assertThatThrownBy(() -> appendBlobs(blobs).join()).hasCauseInstanceOf(RpcException.class);
      assertStatus(blobs, ReadStatus.ABSENT);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(null);
    }
  }

  @Test
  void rejectsNewerFormat() throws IOException {
    Path other = directory.resolve("other");
    try (BlobIndex index = new BlobIndex(other)) {
      index.setProperty(BlobIndex.Property.FORMAT_VERSION, BlobIndex.FORMAT_VERSION + 1);
    }
    assertThatThrownBy(() -> new BlobIndex(other))
        .hasMessageContaining("formatVersion=" + (BlobIndex.FORMAT_VERSION + 1));
  }
}
