package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which segment a blob goes to, and what footers are good for. */
class VolumeSegmentsTest extends BlobStoreFixture {
  private static final long HOUR_MILLIS = 3_600_000;

  private final AtomicLong clockMillis = new AtomicLong();

  enum FooterFault {
    MISSING,
    TORN,
    FLIPPED_BIT,
    GARBAGE_TAIL
  }

  @Override
  int getInitialWireVersion() {
    return WireVersions.VERSION_4;
  }

  private BlobRef createBlob(int volumeId, int length) {
    return new BlobRef(volumeId, 0, nextId++, length);
  }

  private static CompletableFuture<Boolean> appendBlob(BlobLog log, BlobRef blob) {
    return log.appendEntries(List.of(new BlobLog.Entry(blob, encodeBlob(blob), null)));
  }

  /** Writes the blobs one by one, to the volumes from 1 in turn. */
  private List<BlobRef> writeToVolumes(boolean small, int volumeCount, int blobCount) {
    List<BlobRef> blobs =
        IntStream.range(0, blobCount)
            .mapToObj(index -> createBlob(1 + index % volumeCount, 20_000))
            .toList();
    blobs.forEach(blob -> assertThat(appendBlob(store.getWriteLog(small), blob).join()).isTrue());
    return blobs;
  }

  private SegmentState findSegment(BlobRef blob) {
    return store.getIndex().getSegment(store.getIndex().findLocation(blob).segmentId());
  }

  private void assertSorted(List<BlobRef> blobs) {
    assertStatus(blobs, ReadStatus.FOUND);
    assertThat(blobs).allMatch(blob -> findSegment(blob).volumeId() == blob.volumeId());
  }

  private Compactor createCompactor(long rewriteBytesPerSecond) {
    return new Compactor(store, clockMillis::get, 12_000, rewriteBytesPerSecond, metrics);
  }

  private static void compactUntilDone(Compactor compactor) throws Exception {
    for (int round = 0; compactor.compactSegments(); round++) {
      assertThat(round).isLessThan(1_000);
    }
  }

  private void reopenStore(boolean keepsIndex) throws IOException {
    store.close();
    if (!keepsIndex) {
      DurableFiles.deleteDirectory(directory.resolve("index"));
    }
    openStore();
  }

  @Test
  void deletesTheFilesOfARemovedVolumeWithoutWaitingOrCopying() throws Exception {
    List<BlobRef> blobs = writeToVolumes(false, 2, 60);
    assertSorted(blobs);
    BlobIndex index = store.getIndex();
    index.fenceVolume(1, 2, true);
    List<SegmentState> kept =
        index.listSegments().stream().filter(segment -> segment.volumeId() == 2).toList();
    index.discardBatches(index.getVolume(1), List.of(BatchKey.of(blobs.getFirst())), List.of());

    compactUntilDone(createCompactor(Long.MAX_VALUE));
    assertThat(index.listSegments()).containsExactlyInAnyOrderElementsOf(kept);
    assertThat(DurableFiles.listDirectory(directory.resolve("segments"))).hasSameSizeAs(kept);
  }

  @Test
  void sharesASegmentBeyondTheLimitOfOpenOnes() {
    List<BlobRef> blobs = writeToVolumes(false, 100, 100);
    assertSorted(blobs.subList(0, OpenSegments.MAX_VOLUME_COUNT));
    assertStatus(blobs, ReadStatus.FOUND);
    assertThat(store.getIndex().listSegments())
        .filteredOn(segment -> !segment.sealed())
        .hasSizeLessThanOrEqualTo(OpenSegments.MAX_VOLUME_COUNT + 1);
  }

  /** Short blobs of many volumes share one commit, and long ones of one volume share another. */
  @ParameterizedTest
  @ValueSource(ints = {300_000, 3_000_000})
  void groupsQueuedLargeBlobs(int length) {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    files.syncPermit = permit;
    appendBlob(store.getWriteLog(false), createBlob(9, 1));
    Awaitility.await().until(() -> permit.getNumberOfDependents() > 0);
    List<BlobRef> blobs =
        IntStream.range(0, 8).mapToObj(index -> createBlob(1 + index % 4, length)).toList();
    var appends = blobs.stream().map(blob -> appendBlob(store.getWriteLog(false), blob)).toList();
    permit.complete(null);
    assertThat(appends).allMatch(CompletableFuture::join);

    assertStatus(blobs, ReadStatus.FOUND);
    // Each commit fills a segment.
    assertThat(blobs.stream().map(this::findSegment).distinct().map(SegmentState::volumeId))
        .isEqualTo(length < 1_000_000 ? List.of(SegmentState.SHARED) : List.of(1, 2, 3, 4));
  }

  @Test
  void migratesOldSegmentsAtTheRewriteRateOnlyAfterTheUpgrade() throws Exception {
    wireVersion = WireVersions.VERSION_4 - 1;
    List<BlobRef> blobs = new ArrayList<>(writeToVolumes(true, 3, 40));
    blobs.addAll(writeToVolumes(false, 3, 40));
    reopenStore(true);
    List<SegmentState> oldSegments = List.copyOf(store.getIndex().listSegments());
    assertThat(oldSegments).allMatch(old -> old.footerLength() == 0 && old.volumeId() == 0);
    Compactor compactor = createCompactor(1_000);
    clockMillis.addAndGet(HOUR_MILLIS);
    compactUntilDone(compactor);
    assertThat(store.getIndex().listSegments()).containsExactlyInAnyOrderElementsOf(oldSegments);

    wireVersion = WireVersions.VERSION_4;
    for (int count = 1; count <= oldSegments.size(); count++) {
      compactUntilDone(compactor);
      assertThat(oldSegments)
          .filteredOn(old -> Files.notExists(files.getPath(old.id())))
          .hasSize(count);
      clockMillis.addAndGet(HOUR_MILLIS);
    }
    assertSorted(blobs);
    reopenStore(false);
    assertSorted(blobs);
  }

  @Test
  void sortsSharedSegmentsAndMergesShortOnesOnce() throws Exception {
    List<BlobRef> blobs = new ArrayList<>(writeToVolumes(true, 2, 2));
    for (int count = 0; count < 3; count++) {
      blobs.addAll(writeToVolumes(false, 2, 2));
      reopenStore(true);
    }
    Compactor compactor = createCompactor(Long.MAX_VALUE);
    compactUntilDone(compactor);
    assertThat(files.listSegmentIds()).hasSize(7);
    for (int count = 0; count < 3; count++) {
      clockMillis.addAndGet(HOUR_MILLIS);
      compactUntilDone(compactor);
      assertThat(files.listSegmentIds()).containsExactly(8, 9);
    }
    assertSorted(blobs);
  }

  @Test
  void rebuildsTheIndexWithoutReadingRecordsAndVerifiesThemLater() throws Exception {
    List<BlobRef> blobs = new ArrayList<>(writeToVolumes(true, 3, 30));
    blobs.addAll(writeToVolumes(false, 3, 60));
    reopenStore(true);
    List<SegmentState> expected = List.copyOf(store.getIndex().listSegments());
    reopenStore(false);
    // Only the scan of records opens a segment through the page cache.
    assertThat(files.readChannels).isEmpty();

    reopenStore(true);
    SegmentChecker checker = new SegmentChecker(store);
    assertThat(checker.getUnreadCount()).isEqualTo(expected.size());
    checker.checkSegments();
    assertThat(checker.getUnreadCount()).isZero();
    reopenStore(true);
    assertThat(store.getIndex().listSegments()).containsExactlyInAnyOrderElementsOf(expected);
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @ParameterizedTest
  @EnumSource
  void replacesADamagedFooter(FooterFault fault) throws Exception {
    for (boolean keepsIndex : new boolean[] {true, false}) {
      List<BlobRef> blobs = writeToVolumes(false, 1, 13);
      SegmentState segment = findSegment(blobs.getFirst());
      byte[] bytes = Files.readAllBytes(files.getPath(segment.id()));
      int footerOffset = bytes.length - segment.footerLength();
      switch (fault) {
        case MISSING -> bytes = Arrays.copyOf(bytes, footerOffset);
        case TORN -> Arrays.fill(bytes, footerOffset, footerOffset + 512, (byte) 0);
        case FLIPPED_BIT -> bytes[footerOffset + 9] ^= 1;
        case GARBAGE_TAIL -> bytes = Arrays.copyOf(bytes, bytes.length + SegmentFormat.ALIGNMENT);
      }
      Files.write(files.getPath(segment.id()), bytes);
      reopenStore(keepsIndex);
      assertStatus(blobs, ReadStatus.FOUND);

      new Scrubber(store, Long.MAX_VALUE, metrics).scrubSegments();
      Compactor compactor = createCompactor(Long.MAX_VALUE);
      clockMillis.addAndGet(HOUR_MILLIS);
      compactUntilDone(compactor);
      assertThat(files.getPath(segment.id())).doesNotExist();
      assertSorted(blobs);
      assertThat(listCorruptBlobs()).isEmpty();
    }
  }

  /** The first record is the one that a repair has replaced, or the repair itself is corrupt. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rebuildPrefersTheIntactOfTwoRecords(int corruptIndex) throws Exception {
    BlobRef blob = writeToVolumes(false, 1, 1).getFirst();
    BlobLocation first = store.getIndex().findLocation(blob);
    store
        .getCopyLog()
        .appendEntries(List.of(new BlobLog.Entry(blob, encodeBlob(blob), first)))
        .join();
    BlobLocation corrupt = List.of(first, store.getIndex().findLocation(blob)).get(corruptIndex);
    reopenStore(true);
    byte[] bytes = Files.readAllBytes(files.getPath(corrupt.segmentId()));
    bytes[corrupt.offset() + 100] ^= 1;
    Files.write(files.getPath(corrupt.segmentId()), bytes);

    reopenStore(false);
    compactSegments();
    assertStatus(List.of(blob), ReadStatus.FOUND);
  }

  @Test
  void sealsWithoutAFooterOnAFullDisk() throws Exception {
    List<BlobRef> blobs = writeToVolumes(false, 1, 2);
    files.fillDuringWrite = true;
    store.sealSegment(1);
    assertThat(findSegment(blobs.getFirst()))
        .matches(segment -> segment.sealed() && segment.footerLength() == 0);
    assertThat(new SegmentChecker(store).getUnverifiedCount()).isZero();
    reopenStore(false);
    assertStatus(blobs, ReadStatus.FOUND);
  }

  @Test
  void reportsTheDurationOfAScrubPass() throws Exception {
    writeToVolumes(false, 4, 40);
    store.getIndex().indexQueuedCommits();
    Scrubber scrubber = new Scrubber(store, 4_000_000, metrics);
    try {
      scrubber.scrubSegments();
      // The throttle lets the first of four reads pass at once.
      assertThat(metrics.get("tessera.blob.scrub.pass.seconds").gauge().value())
          .isGreaterThan(0.14);
      assertThat(metrics.get("tessera.blob.scrub.remaining.bytes").gauge().value()).isZero();
    } finally {
      Reference.reachabilityFence(scrubber);
    }
  }
}
