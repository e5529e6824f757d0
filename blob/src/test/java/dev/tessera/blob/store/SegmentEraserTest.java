package dev.tessera.blob.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.FileSearch;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentEraserTest extends BlobStoreFixture {
  private static final int BLOB_LENGTH = 10_001;

  @Override
  int getInitialWireVersion() {
    return WireVersions.VERSION_4;
  }

  private void eraseSegments() throws Exception {
    Compactor compactor = new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics);
    new SegmentEraser(store, compactor, Long.MAX_VALUE, metrics).eraseSegments();
  }

  private double countWrittenBytes(String method) {
    return metrics.counter("tessera.blob.erasure.written.bytes", "method", method).count();
  }

  /** Returns the files with the checksum, the middle or the end of any of {@code blobs}. */
  private Map<String, List<Path>> findBlobs(List<BlobRef> blobs) {
    List<String> parts = new ArrayList<>();
    for (BlobRef blob : blobs) {
      String encoded = ISO_8859_1.decode(encodeBlob(blob)).toString();
      for (int start : new int[] {0, encoded.length() / 2, encoded.length() - 8}) {
        parts.add(encoded.substring(start, start + 8));
      }
    }
    return FileSearch.findTexts(directory.resolve("segments"), parts);
  }

  private List<BlobRef> deleteBlobs(List<BlobRef> liveBlobs, int... indexes) {
    List<BlobRef> deleted = Arrays.stream(indexes).mapToObj(liveBlobs::get).toList();
    liveBlobs.removeAll(deleted);
    store.getIndex().deleteBlobs(deleted, _ -> false);
    assertThat(findBlobs(deleted)).hasSize(3 * deleted.size());
    return deleted;
  }

  private void rebuildIndex() throws IOException {
    store.close();
    DurableFiles.deleteDirectory(directory.resolve("index"));
    openStore();
  }

  @Test
  void overwritesFewRecordsInPlaceAndThenSkipsTheSegment() throws Exception {
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    List<BlobRef> deleted = deleteBlobs(live, 0, 40, 41, 99);

    eraseSegments();

    assertThat(findBlobs(deleted)).isEmpty();
    assertStatus(live, ReadStatus.FOUND);
    assertThat(countWrittenBytes("copy")).isZero();
    double byteCount = countWrittenBytes("overwrite");
    assertThat(byteCount).isBetween(4.0 * BLOB_LENGTH, 8.0 * BLOB_LENGTH);
    eraseSegments();
    assertThat(countWrittenBytes("overwrite")).isEqualTo(byteCount);

    List<BlobRef> neighbor = deleteBlobs(live, 0);
    eraseSegments();
    assertThat(findBlobs(neighbor)).isEmpty();
    assertStatus(live, ReadStatus.FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsTheIndexWithoutErasedRecords(boolean losesFooter) throws Exception {
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    List<BlobRef> deleted = deleteBlobs(live, 3, 50);
    eraseSegments();
    if (losesFooter) {
      try (FileChannel segment = FileChannel.open(files.getPath(1), StandardOpenOption.WRITE)) {
        segment.truncate(segment.size() - SegmentFormat.ALIGNMENT);
      }
    }

    rebuildIndex();
    new SegmentChecker(store).checkSegments();

    assertStatus(live, ReadStatus.FOUND);
    assertStatus(deleted, ReadStatus.ABSENT);
    assertThat(listCorruptBlobs()).isEmpty();
  }

  @Test
  void compactsASegmentWithManyDeadRecordsAndKeepsNoSpareFile() throws Exception {
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    List<BlobRef> deleted = deleteBlobs(live, IntStream.range(20, 40).toArray());

    eraseSegments();

    assertThat(findBlobs(deleted)).isEmpty();
    assertStatus(live, ReadStatus.FOUND);
    assertThat(countWrittenBytes("overwrite")).isZero();
  }

  @Test
  void freesTheEndOfAReusedFile() throws Exception {
    List<BlobRef> deleted =
        deleteBlobs(
            new ArrayList<>(writeBlobs(100, BLOB_LENGTH)), IntStream.range(0, 100).toArray());
    new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics).compactSegments();
    List<BlobRef> live = writeBlobs(1, BLOB_LENGTH);
    assertThat(findBlobs(deleted)).isNotEmpty();

    eraseSegments();

    assertThat(findBlobs(deleted)).isEmpty();
    assertStatus(live, ReadStatus.FOUND);
  }

  @Test
  void compactsASegmentOfAnEarlierRelease() throws Exception {
    wireVersion = WireVersions.VERSION_3;
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    List<BlobRef> deleted = deleteBlobs(live, 7);
    wireVersion = WireVersions.VERSION_4;

    eraseSegments();

    assertThat(findBlobs(deleted)).isEmpty();
    assertStatus(live, ReadStatus.FOUND);
  }

  @Test
  void failsWhileAFullDiskPreventsACompaction() throws Exception {
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    deleteBlobs(live, IntStream.range(20, 40).toArray());
    files.usableBytes = 0;

    assertThatThrownBy(this::eraseSegments)
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("disk is full");
    assertStatus(live, ReadStatus.FOUND);
  }

  @Test
  void waitsForTheLeaseOfADeletedBlob() throws Exception {
    List<BlobRef> leased = writeBlobs(100, BLOB_LENGTH).subList(5, 6);
    store.getIndex().deleteBlobs(leased, _ -> true);
    FutureTask<Void> erasure =
        new FutureTask<>(() -> {
          eraseSegments();
          return null;
        });
    Thread.ofPlatform().start(erasure);
    await().until(() -> store.getIndex().getSegment(1).isErased());
    assertStatus(leased, ReadStatus.FOUND);
    assertThat(erasure).isNotDone();

    store.getIndex().reclaimDeferred(_ -> false);
    erasure.get();

    assertThat(findBlobs(leased)).isEmpty();
  }

  @Test
  void restoresLiveRecordsWhoseBlocksAPowerLossHasDestroyed() throws Exception {
    List<BlobRef> live = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    List<BlobRef> deleted = deleteBlobs(live, 10, 60);
    store.sealAllSegments();
    byte[] before = Files.readAllBytes(files.getPath(1));
    files.failSync = true;
    assertThatThrownBy(this::eraseSegments).hasMessageContaining("Injected");
    byte[] torn = Files.readAllBytes(files.getPath(1));
    for (int start = 0; start < torn.length; start += SegmentFormat.ALIGNMENT) {
      int end = start + SegmentFormat.ALIGNMENT;
      if (!Arrays.equals(before, start, end, torn, start, end)) {
        Arrays.fill(torn, start, end, (byte) 0x55);
      }
    }
    Files.write(files.getPath(1), torn);

    rebuildIndex();

    assertStatus(live, ReadStatus.FOUND);
    assertThat(findBlobs(deleted)).isEmpty();
    assertThat(files.getPatchPath()).doesNotExist();
  }

  @Test
  void repeatsAPatchOnlyWhileNoCompactionCanReuseItsFile() throws Exception {
    List<BlobRef> deleted = new ArrayList<>(writeBlobs(100, BLOB_LENGTH));
    deleteBlobs(deleted, 10);
    store.sealAllSegments();
    files.fillDuringWrite = true;
    assertThatThrownBy(this::eraseSegments).hasMessageContaining("No space");
    files.fillDuringWrite = false;
    files.usableBytes = 1L << 40;
    store.getIndex().deleteBlobs(deleted, _ -> false);
    Compactor compactor = new Compactor(store, () -> 0, 1, Long.MAX_VALUE, metrics);
    FutureTask<List<BlobRef>> reuse =
        new FutureTask<>(() -> {
          compactor.compactSegments();
          return writeBlobs(20, BLOB_LENGTH);
        });
    files.afterPatchOpen =
        () -> {
          files.afterPatchOpen = () -> {};
          Thread.ofPlatform().start(reuse);
          await().until(() -> reuse.isDone() || compactor.lock.hasQueuedThreads());
        };

    new SegmentEraser(store, compactor, Long.MAX_VALUE, metrics).eraseSegments();

    assertStatus(reuse.get(), ReadStatus.FOUND);
  }
}
