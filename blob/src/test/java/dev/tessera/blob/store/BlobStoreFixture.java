package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A store whose files can fail or lose power. */
abstract class BlobStoreFixture {
  static final int SEGMENT_BYTES = 256 << 10;

  /** The length of a blob whose record fills one block. */
  static final int BLOCK_BLOB_LENGTH =
      SegmentFormat.ALIGNMENT - SegmentFormat.HEADER_LENGTH - Integer.BYTES;

  @TempDir Path directory;
  final MeterRegistry metrics = new SimpleMeterRegistry();
  TrackedFiles files;
  BlobStore store;
  long nextId;
  volatile int wireVersion = getInitialWireVersion();

  /** Knows the durable content of each segment, and can fail. */
  static final class TrackedFiles extends SegmentFiles {
    final Map<FileChannel, Integer> segmentIds = new ConcurrentHashMap<>();
    final Map<Integer, byte[]> syncedContents = new ConcurrentHashMap<>();
    final Queue<FileChannel> readChannels = new ConcurrentLinkedQueue<>();
    volatile boolean failSync;
    volatile boolean fillDuringWrite;
    volatile boolean lacksInodes;
    volatile boolean lacksDescriptors;
    volatile long usableBytes = 1L << 40;
    volatile Runnable beforeRemoval = () -> {};
    volatile Runnable afterPatchOpen = () -> {};
    volatile CompletableFuture<?> syncPermit = CompletableFuture.completedFuture(null);

    TrackedFiles(Path directory) throws IOException {
      super(directory);
    }

    @Override
    FileChannel createSegment(int segmentId) throws IOException {
      if (lacksInodes) {
        throw new IOException("No space left on device");
      }
      return trackSegment(segmentId, super.createSegment(segmentId));
    }

    @Override
    FileChannel reuseSpare(int formerSegmentId, int segmentId) throws IOException {
      return trackSegment(segmentId, super.reuseSpare(formerSegmentId, segmentId));
    }

    @Override
    void deleteSegment(int segmentId) throws IOException {
      beforeRemoval.run();
      if (lacksDescriptors) {
        // Only the sync of the directory needs a descriptor.
        Files.deleteIfExists(getPath(segmentId));
      }
      checkDescriptors();
      super.deleteSegment(segmentId);
    }

    @Override
    FileChannel createSpare(int segmentId) throws IOException {
      beforeRemoval.run();
      if (lacksDescriptors) {
        // The rename needs no descriptor.
        super.createSpare(segmentId).close();
      }
      checkDescriptors();
      return super.createSpare(segmentId);
    }

    @Override
    FileChannel openForPatch(int segmentId) throws IOException {
      FileChannel segment = super.openForPatch(segmentId);
      afterPatchOpen.run();
      return segment;
    }

    private FileChannel trackSegment(int segmentId, FileChannel segment) throws IOException {
      segmentIds.put(segment, segmentId);
      syncedContents.put(segmentId, Files.readAllBytes(getPath(segmentId)));
      return segment;
    }

    private void checkDescriptors() throws IOException {
      if (lacksDescriptors) {
        throw new IOException("Too many open files");
      }
    }

    @Override
    FileChannel openUncached(int segmentId) throws IOException {
      checkDescriptors();
      return super.openUncached(segmentId);
    }

    @Override
    protected FileChannel openCached(int segmentId) throws IOException {
      checkDescriptors();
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
      syncPermit.join();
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
    store.setWireVersion(() -> wireVersion);
  }

  int getInitialWireVersion() {
    return WireVersions.VERSION_4 - 1;
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  static ByteBuffer encodeBlob(BlobRef blob) {
    byte[] content = new byte[blob.length()];
    new SplittableRandom(blob.id()).nextBytes(content);
    ByteBuf encoded = Unpooled.buffer();
    BlobRange.ofBlob(blob).encode(Unpooled.wrappedBuffer(content), encoded);
    return encoded.nioBuffer();
  }

  CompletableFuture<Boolean> appendBlobs(List<BlobRef> blobs) {
    return store
        .getWriteLog(true)
        .appendEntries(
            blobs.stream().map(blob -> new BlobLog.Entry(blob, encodeBlob(blob), null)).toList());
  }

  List<BlobRef> createBlobs(int count, int length) {
    return Stream.generate(() -> new BlobRef(1, 0, nextId++, length)).limit(count).toList();
  }

  List<BlobRef> writeBlobs(int count, int length) {
    List<BlobRef> blobs = createBlobs(count, length);
    assertThat(appendBlobs(blobs).join()).isTrue();
    return blobs;
  }

  ReadStatus readBlob(BlobRef blob) {
    ByteBuffer output = ByteBuffer.allocate(BlobRange.computeEncodedLength(blob.length()));
    ReadStatus status = store.readRange(BlobRange.ofBlob(blob), output);
    assertThat(status != ReadStatus.FOUND || output.equals(encodeBlob(blob))).isTrue();
    return status;
  }

  void assertStatus(List<BlobRef> blobs, ReadStatus expected) {
    assertThat(blobs)
        .isNotEmpty()
        .allSatisfy(blob -> assertThat(readBlob(blob)).isEqualTo(expected));
  }

  List<BlobRef> listCorruptBlobs() {
    return store.getCorruptRecords().listRecords(BatchKey.MIN, 100).stream()
        .map(CorruptRecords.Entry::blob)
        .toList();
  }

  static void copyFiles(Path source, Path target) throws IOException {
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
  void cutPower(Path image) throws IOException {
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

  Path copyIndex() throws IOException {
    Path image = Files.createTempDirectory(directory, "image");
    copyFiles(directory.resolve("index"), image.resolve("index"));
    return image;
  }

  void compactSegments() throws Exception {
    Compactor compactor = new Compactor(store, () -> 0, 0, Long.MAX_VALUE, metrics);
    for (int round = 0; round < 100; round++) {
      compactor.compactSegments();
    }
    Set<SegmentState> settled = Set.copyOf(store.getIndex().listSegments());
    assertThat(compactor.compactSegments()).isFalse();
    assertThat(store.getIndex().listSegments()).containsExactlyInAnyOrderElementsOf(settled);
  }
}
