package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes, deletes, compacts, erases, upgrades and fills the disk, and takes images of a power loss
 * before random file operations. In an image, each sector and each file length that was not
 * synchronized is old or new, and the index is that of its last sync, a later one, or lost. {@code
 * -Dcrash.seedCount} sets the number of seeds.
 */
class SegmentCrashTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int SECTOR_BYTES = 512;
  private static final int STEP_COUNT = 120;
  private static final int IMAGE_INTERVAL = 40;

  @TempDir Path directory;
  private final List<BlobRef> liveBlobs = new ArrayList<>();
  private final List<Image> images = new ArrayList<>();
  private final AtomicLong clockMillis = new AtomicLong();
  private volatile int wireVersion;
  private long nextId;

  private record Image(Path root, List<BlobRef> acknowledgedBlobs) {}

  /** The copy log and the compactor call it concurrently, so its methods are synchronized. */
  private final class CrashingFiles extends SegmentFiles {
    private final SplittableRandom random;
    private final Map<FileChannel, Integer> segmentIds = new HashMap<>();
    private final Map<Integer, byte[]> syncedContents = new HashMap<>();
    private final Map<Integer, byte[]> syncedSpares = new HashMap<>();
    private final Map<FileChannel, Integer> spareIds = new HashMap<>();
    private final Set<FileChannel> patchedFiles = new HashSet<>();
    private Path syncedIndex = directory.resolve("no-index");
    private int remainingWriteCount = Integer.MAX_VALUE;
    private volatile boolean isFull;

    CrashingFiles(SplittableRandom random) throws IOException {
      super(directory.resolve("segments"));
      this.random = random;
    }

    synchronized void fillAfterWrites(int writeCount) {
      remainingWriteCount = writeCount;
      isFull = false;
    }

    @Override
    synchronized FileChannel createSegment(int segmentId) throws IOException {
      return trackSegment(segmentId, super.createSegment(segmentId), new byte[0]);
    }

    @Override
    synchronized FileChannel reuseSpare(int formerSegmentId, int segmentId) throws IOException {
      byte[] synced = syncedSpares.remove(formerSegmentId);
      return trackSegment(segmentId, super.reuseSpare(formerSegmentId, segmentId), synced);
    }

    private FileChannel trackSegment(int segmentId, FileChannel file, byte[] synced)
        throws IOException {
      segmentIds.put(file, segmentId);
      syncedContents.put(segmentId, synced);
      maybeTakeImage();
      return file;
    }

    @Override
    synchronized FileChannel openForPatch(int segmentId) throws IOException {
      prepareRemoval();
      FileChannel file = super.openForPatch(segmentId);
      segmentIds.put(file, segmentId);
      patchedFiles.add(file);
      return file;
    }

    @Override
    synchronized FileChannel createSpare(int segmentId) throws IOException {
      prepareRemoval();
      syncedSpares.put(segmentId, syncedContents.get(segmentId));
      FileChannel file = super.createSpare(segmentId);
      spareIds.put(file, segmentId);
      maybeTakeImage();
      return file;
    }

    @Override
    synchronized void deleteSegment(int segmentId) throws IOException {
      prepareRemoval();
      super.deleteSegment(segmentId);
      maybeTakeImage();
    }

    /** The store has just synchronized the index, as {@code CompactorTest} checks. */
    private void prepareRemoval() throws IOException {
      maybeTakeImage();
      syncedIndex = Files.createTempDirectory(directory, "index");
      BlobStoreFixture.copyFiles(directory.resolve("index"), syncedIndex);
    }

    @Override
    protected synchronized void writeBlocks(FileChannel file, ByteBuffer data, int offset)
        throws IOException {
      // A spare file's first block is allocated already, and so are the blocks of a patch.
      if (!spareIds.containsKey(file)
          && !patchedFiles.contains(file)
          && remainingWriteCount-- <= 0) {
        isFull = true;
        int blockCount = random.nextInt(data.remaining() / SegmentFormat.ALIGNMENT);
        super.writeBlocks(file, data.slice(0, blockCount * SegmentFormat.ALIGNMENT), offset);
        throw new IOException("No space left on device");
      }
      super.writeBlocks(file, data, offset);
      maybeTakeImage();
    }

    @Override
    protected synchronized void syncBlocks(FileChannel file) throws IOException {
      if (spareIds.containsKey(file)) {
        String name = "%010d.spare".formatted(spareIds.get(file));
        syncedSpares.put(spareIds.get(file), Files.readAllBytes(getPath(0).resolveSibling(name)));
      } else {
        syncedContents.put(segmentIds.get(file), Files.readAllBytes(getPath(segmentIds.get(file))));
      }
      maybeTakeImage();
    }

    @Override
    protected long getUsableBytes() {
      return isFull ? 0 : 1L << 40;
    }

    private void maybeTakeImage() throws IOException {
      if (random.nextInt(IMAGE_INTERVAL) != 0) {
        return;
      }
      Path root = Files.createTempDirectory(directory, "image");
      SegmentFiles copy = new SegmentFiles(root.resolve("segments"));
      for (int segmentId : listSegmentIds()) {
        byte[] written = Files.readAllBytes(getPath(segmentId));
        Files.write(copy.getPath(segmentId), mixSectors(syncedContents.get(segmentId), written));
      }
      if (Files.exists(getPatchPath())) {
        Files.copy(getPatchPath(), copy.getPatchPath());
      }
      Path index =
          List.of(directory.resolve("no-index"), syncedIndex, directory.resolve("index"))
              .get(random.nextInt(3));
      if (Files.exists(index)) {
        BlobStoreFixture.copyFiles(index, root.resolve("index"));
      }
      images.add(new Image(root, List.copyOf(liveBlobs)));
    }

    private byte[] mixSectors(byte[] synced, byte[] written) {
      byte[] mixed = Arrays.copyOf(synced, random.nextBoolean() ? synced.length : written.length);
      double newFraction = random.nextInt(5) / 4.0;
      for (int offset = 0;
          offset < Math.min(mixed.length, written.length);
          offset += SECTOR_BYTES) {
        if (random.nextDouble() < newFraction) {
          System.arraycopy(written, offset, mixed, offset, SECTOR_BYTES);
        }
      }
      return mixed;
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("crash.seedCount", 8));
  }

  private BlobStore openStore(Path root, SegmentFiles files) throws IOException {
    BlobStore store =
        new BlobStore(
            root.resolve("index"), files, SEGMENT_BYTES, Long.MAX_VALUE, new SimpleMeterRegistry());
    store.setWireVersion(() -> wireVersion);
    return store;
  }

  private Compactor createCompactor(BlobStore store) {
    return new Compactor(store, clockMillis::get, 1, Long.MAX_VALUE, new SimpleMeterRegistry());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsEveryAcknowledgedBlob(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    CrashingFiles files = new CrashingFiles(random.split());
    int upgradeStep = seed % 2 == 0 ? 0 : random.nextInt(STEP_COUNT / 2);
    try (BlobStore store = openStore(directory, files)) {
      Compactor compactor = createCompactor(store);
      for (int step = 0; step < STEP_COUNT; step++) {
        wireVersion = WireVersions.VERSION_4 - (step < upgradeStep ? 1 : 0);
        if (step % 10 == 0) {
          files.fillAfterWrites(random.nextInt(3) == 0 ? random.nextInt(20) : Integer.MAX_VALUE);
        }
        runStep(store, compactor, step, random);
      }
      assertReadable(store, liveBlobs);
    }
    assertThat(images).isNotEmpty();
    for (Image image : images) {
      checkImage(image);
    }
  }

  private void runStep(BlobStore store, Compactor compactor, int step, SplittableRandom random)
      throws Exception {
    if (step % 7 == 0 && !liveBlobs.isEmpty() && store.usesVolumeSegments()) {
      eraseBlob(store, compactor, liveBlobs.remove(step % liveBlobs.size()));
    }
    switch (random.nextInt(6)) {
      case 0 -> {
        List<BlobRef> deleted = liveBlobs.stream().filter(_ -> random.nextInt(4) == 0).toList();
        liveBlobs.removeAll(deleted);
        store.getIndex().deleteBlobs(deleted, _ -> false);
      }
      case 1 -> {
        clockMillis.addAndGet((long) random.nextInt(2) * random.nextInt(30));
        compactor.compactSegments();
      }
      default -> {
        int volumeId = random.nextInt(1, 4);
        List<BlobLog.Entry> entries = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          int length =
              random.nextBoolean() ? BlobStoreFixture.BLOCK_BLOB_LENGTH : random.nextInt(1, 30_000);
          BlobRef blob = new BlobRef(volumeId, 0, nextId++, length);
          entries.add(new BlobLog.Entry(blob, BlobStoreFixture.encodeBlob(blob), null));
        }
        if (store.getWriteLog(random.nextBoolean()).appendEntries(entries).join()) {
          entries.forEach(entry -> liveBlobs.add(entry.blob()));
        }
      }
    }
  }

  private static void eraseBlob(BlobStore store, Compactor compactor, BlobRef blob)
      throws Exception {
    store.getIndex().deleteBlobs(List.of(blob), _ -> false);
    try {
      new SegmentEraser(store, compactor, Long.MAX_VALUE, new SimpleMeterRegistry())
          .eraseSegments();
    } catch (RpcException failure) {
      assertThat(failure).hasMessageContaining("disk is full");
    }
  }

  /** Recovers the image, rewrites its segments, and rebuilds the index from the result. */
  private void checkImage(Image image) throws Exception {
    SegmentFiles files =
        new SegmentFiles(image.root().resolve("segments")) {
          @Override
          protected void syncBlocks(FileChannel segment) {}
        };
    for (int start = 0; start < 2; start++) {
      try (BlobStore store = openStore(image.root(), files)) {
        assertReadable(store, image.acknowledgedBlobs());
        new Scrubber(store, Long.MAX_VALUE, new SimpleMeterRegistry()).scrubSegments();
        assertThat(store.getCorruptRecords().countCorrupt()).isZero();
        Compactor compactor = createCompactor(store);
        clockMillis.addAndGet(1_000);
        for (int round = 0; start == 0 && compactor.compactSegments(); round++) {
          assertThat(round).isLessThan(1_000);
        }
      }
      DurableFiles.deleteDirectory(image.root().resolve("index"));
    }
  }

  private static void assertReadable(BlobStore store, List<BlobRef> blobs) {
    for (BlobRef blob : blobs) {
      ByteBuffer output = ByteBuffer.allocate(BlobRange.computeEncodedLength(blob.length()));
      assertThat(store.readRange(BlobRange.ofBlob(blob), output))
          .as("blob=%s", blob)
          .isEqualTo(ReadStatus.FOUND);
      assertThat(output).isEqualTo(BlobStoreFixture.encodeBlob(blob));
    }
  }
}
