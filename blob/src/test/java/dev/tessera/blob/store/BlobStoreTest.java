package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
  private static final int SEGMENT_BYTES = 256 << 10;

  /** The length of a blob whose record fills one block. */
  private static final int BLOCK_BLOB_LENGTH =
      SegmentFormat.ALIGNMENT - SegmentFormat.HEADER_LENGTH - Integer.BYTES;

  @TempDir Path directory;
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private TrackedFiles files;
  private BlobStore store;
  private long nextId;

  /** Knows the durable content of each segment, and can fail. */
  private static final class TrackedFiles extends SegmentFiles {
    final Map<FileChannel, Integer> segmentIds = new ConcurrentHashMap<>();
    final Map<Integer, byte[]> syncedContents = new ConcurrentHashMap<>();
    final Queue<FileChannel> readChannels = new ConcurrentLinkedQueue<>();
    volatile boolean failSync;
    volatile boolean fillDuringWrite;
    volatile long usableBytes = 1L << 40;

    TrackedFiles(Path directory) throws IOException {
      super(directory);
    }

    @Override
    FileChannel createSegment(int segmentId) throws IOException {
      return trackSegment(segmentId, super.createSegment(segmentId));
    }

    @Override
    FileChannel reuseSpare(int formerSegmentId, int segmentId) throws IOException {
      return trackSegment(segmentId, super.reuseSpare(formerSegmentId, segmentId));
    }

    private FileChannel trackSegment(int segmentId, FileChannel segment) throws IOException {
      segmentIds.put(segment, segmentId);
      syncedContents.put(segmentId, Files.readAllBytes(getPath(segmentId)));
      return segment;
    }

    @Override
    protected FileChannel openCached(int segmentId) throws IOException {
      FileChannel segment = super.openCached(segmentId);
      readChannels.add(segment);
      return segment;
    }

    @Override
    protected void writeBlocks(FileChannel segment, ByteBuffer data, int offset)
        throws IOException {
      if (fillDuringWrite) {
        usableBytes = 0;
        throw new IOException("No space left on device");
      }
      super.writeBlocks(segment, data, offset);
    }

    @Override
    protected void syncBlocks(FileChannel segment) throws IOException {
      if (failSync) {
        throw new IOException("Injected fdatasync failure");
      }
      if (segmentIds.containsKey(segment)) {
        int segmentId = segmentIds.get(segment);
        syncedContents.put(segmentId, Files.readAllBytes(getPath(segmentId)));
      }
    }

    @Override
    protected long getUsableBytes() {
      return usableBytes;
    }
  }

  @BeforeEach
  void openStore() throws IOException {
    files = new TrackedFiles(directory.resolve("segments"));
    store =
        new BlobStore(
            directory.resolve("index"),
            files,
            SEGMENT_BYTES,
            Long.MAX_VALUE,
            new SimpleMeterRegistry());
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  private static ByteBuffer encodeBlob(BlobRef blob) {
    byte[] content = new byte[blob.length()];
    new SplittableRandom(blob.id()).nextBytes(content);
    ByteBuf encoded = Unpooled.buffer();
    BlobRange.ofBlob(blob).encode(Unpooled.wrappedBuffer(content), encoded);
    return encoded.nioBuffer();
  }

  private CompletableFuture<Boolean> appendBlobs(List<BlobRef> blobs) {
    return store
        .getWriteLog(true)
        .appendEntries(
            blobs.stream().map(blob -> new BlobLog.Entry(blob, encodeBlob(blob), null)).toList());
  }

  private List<BlobRef> createBlobs(int count, int length) {
    return Stream.generate(() -> new BlobRef(1, 0, nextId++, length)).limit(count).toList();
  }

  private List<BlobRef> writeBlobs(int count, int length) {
    List<BlobRef> blobs = createBlobs(count, length);
    assertThat(appendBlobs(blobs).join()).isTrue();
    return blobs;
  }

  private ReadStatus readBlob(BlobRef blob) {
    ByteBuffer output = ByteBuffer.allocate(BlobRange.computeEncodedLength(blob.length()));
    ReadStatus status = store.readRange(BlobRange.ofBlob(blob), output);
    assertThat(status != ReadStatus.FOUND || output.equals(encodeBlob(blob))).isTrue();
    return status;
  }

  private void assertStatus(List<BlobRef> blobs, ReadStatus expected) {
    assertThat(blobs)
        .isNotEmpty()
        .allSatisfy(blob -> assertThat(readBlob(blob)).isEqualTo(expected));
  }

  private List<BlobRef> listCorruptBlobs() {
    return store.getCorruptRecords().listRecords(BatchKey.MIN, 100).stream()
        .map(CorruptRecords.Entry::blob)
        .toList();
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> paths = Files.list(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(path.getFileName()));
      }
    }
  }

  /**
   * Continues with the index in {@code image}, and with only the synchronized bytes of segments.
   */
  private void cutPower(Path image) throws IOException {
    copyFiles(directory.resolve("segments"), image.resolve("segments"));
    for (int segmentId : files.listSegmentIds()) {
      Path copy = image.resolve("segments").resolve(files.getPath(segmentId).getFileName());
      if (files.syncedContents.containsKey(segmentId)) {
        Files.write(copy, files.syncedContents.get(segmentId));
      }
    }
    store.close();
    directory = image;
    openStore();
  }

  private Path copyIndex() throws IOException {
    Path image = Files.createTempDirectory(directory, "image");
    copyFiles(directory.resolve("index"), image.resolve("index"));
    return image;
  }

  private void compactSegments() throws Exception {
    Compactor compactor = new Compactor(store, () -> 0, 0, metrics);
    for (int round = 0; round < 100; round++) {
      compactor.compactSegments();
    }
    Set<SegmentState> settled = Set.copyOf(store.getIndex().listSegments());
    assertThat(compactor.compactSegments()).isFalse();
    assertThat(store.getIndex().listSegments()).containsExactlyInAnyOrderElementsOf(settled);
  }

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
    for (int offset = acknowledgedLength; offset < acknowledgedLength + 15_000; offset += 512) {
      byte[] withHole = segment.clone();
      Arrays.fill(withHole, offset, offset + 512, (byte) 0);
      for (byte[] damaged : List.of(withHole, Arrays.copyOf(segment, offset))) {
        List<BlobRef> parsed =
            SegmentFormat.parseRecords(1, 0, 0, ByteBuffer.wrap(damaged)).stream()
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
    new Compactor(store, () -> 0, 1, metrics).compactSegments();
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
    new Compactor(store, () -> 0, 1, metrics).compactSegments();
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
    new Compactor(store, () -> 9, 10, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(3);
    new Compactor(store, () -> 10, 10, metrics).compactSegments();
    assertThat(files.listSpareIds()).hasSize(2);
    files.usableBytes = 0;
    new Compactor(store, () -> 9, 10, metrics).compactSegments();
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
      segment.write(ByteBuffer.allocate(8), 100);
    }
    compactSegments();
    assertThat(files.getPath(1)).exists();
    assertThat(listCorruptBlobs()).containsExactly(blobs.get(0));
    assertStatus(blobs.subList(1, 2), ReadStatus.FOUND);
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
