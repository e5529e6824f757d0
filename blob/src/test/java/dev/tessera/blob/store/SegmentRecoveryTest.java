package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fuzzes the start of a store on corrupt segments. {@code -Drecovery.seedCount} sets the number of
 * seeds.
 */
class SegmentRecoveryTest {
  private static final int SEGMENT_BYTES = 128 << 10;
  private static final BlobRef FORGED_BLOB = new BlobRef(1, 0, 1 << 30, 100);

  @TempDir Path directory;
  private final Map<BlobRef, byte[]> contents = new HashMap<>();
  private long nextId;

  private enum Fault {
    DELETE,
    TRUNCATE,
    FLIP_BITS,
    GARBAGE_TAIL,
    OVERWRITE_RANGE,
    CORRUPT_HEADER,
    HEADER_AS_PADDING,
    CORRUPT_SALT
  }

  private enum IndexState {
    COMPLETE,
    BEHIND,
    DELETED
  }

  /** Returns whether new segments get footers, from which a rebuild reads no records. */
  boolean usesFooters() {
    return false;
  }

  private BlobStore openStore(Path root) throws IOException {
    SegmentFiles files =
        new SegmentFiles(root.resolve("segments")) {
          @Override
          protected void syncBlocks(FileChannel segment) {}
        };
    BlobStore store =
        new BlobStore(
            root.resolve("index"), files, SEGMENT_BYTES, Long.MAX_VALUE, new SimpleMeterRegistry());
    store.setWireVersion(() -> WireVersions.VERSION_4 - (usesFooters() ? 0 : 1));
    return store;
  }

  private static ByteBuffer encodeBlob(BlobRef blob, byte[] content) {
    ByteBuf encoded = Unpooled.buffer();
    BlobRange.ofBlob(blob).encode(Unpooled.wrappedBuffer(content), encoded);
    return encoded.nioBuffer();
  }

  private BlobRef writeBlob(BlobStore store, byte[] content) {
    BlobRef blob = new BlobRef(1, 0, nextId++, content.length);
    contents.put(blob, content);
    var entry = new BlobLog.Entry(blob, encodeBlob(blob, content), null);
    assertThat(store.getWriteLog(true).appendEntries(List.of(entry)).join()).isTrue();
    return blob;
  }

  /** Writes blobs whose bytes hold a valid record at each block boundary of the segment. */
  private List<BlobRef> writeBlobs(BlobStore store, int blobCount, SplittableRandom random) {
    List<BlobRef> blobs = new ArrayList<>();
    for (int index = 0; index < blobCount; index++) {
      byte[] content = new byte[1 + random.nextInt(20_000)];
      random.nextBytes(content);
      for (int offset = SegmentFormat.ALIGNMENT - SegmentFormat.computeRecordLength(1) + 1;
          offset + SegmentFormat.computeRecordLength(FORGED_BLOB.length()) <= content.length;
          offset += SegmentFormat.ALIGNMENT) {
        SegmentFormat.writeRecord(
            FORGED_BLOB,
            encodeBlob(FORGED_BLOB, new byte[FORGED_BLOB.length()]),
            0,
            ByteBuffer.wrap(content).position(offset));
      }
      blobs.add(writeBlob(store, content));
    }
    return blobs;
  }

  /** Reads a blob, and fails if that returns a wrong byte. */
  private ReadStatus readBlob(BlobStore store, BlobRef blob) {
    ByteBuffer output = ByteBuffer.allocate(BlobRange.computeEncodedLength(blob.length()));
    ReadStatus status = store.readRange(BlobRange.ofBlob(blob), output);
    if (status == ReadStatus.FOUND) {
      assertThat(contents).containsKey(blob);
      assertThat(output).isEqualTo(encodeBlob(blob, contents.get(blob)));
    }
    return status;
  }

  private void copyFiles(String name, Path image) throws IOException {
    Files.createDirectories(image.resolve(name));
    try (Stream<Path> paths = Files.list(directory.resolve(name))) {
      for (Path path : paths.toList()) {
        Files.copy(path, image.resolve(name).resolve(path.getFileName()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesTheLossOfASegmentWithoutIndexedRecords(boolean isLost, @TempDir Path image)
      throws IOException {
    try (BlobStore store = openStore(directory)) {
      writeBlob(store, new byte[100]);
      copyFiles("index", image);
      if (!isLost) {
        copyFiles("segments", image);
      }
    }
    try (BlobStore store = openStore(image)) {
      assertThat(new SegmentChecker(store).getFaultCount()).isEqualTo(isLost ? 1 : 0);
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("recovery.seedCount", 72));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void startsAndNeverClaimsAnUnreadableBlob(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    Fault fault = Fault.values()[seed % Fault.values().length];
    IndexState indexState = IndexState.values()[seed % IndexState.values().length];
    Path image = directory.resolve("image");
    Map<BlobRef, BlobLocation> locations = new HashMap<>();
    List<BlobRef> indexed = new ArrayList<>();
    try (BlobStore store = openStore(directory)) {
      // One later segment reuses this file, and therefore has a salt.
      store.getIndex().deleteBlobs(List.of(writeBlob(store, new byte[SEGMENT_BYTES])), _ -> false);
      new Compactor(store, () -> 0, 1, Long.MAX_VALUE, new SimpleMeterRegistry()).compactSegments();
      List<BlobRef> blobs = writeBlobs(store, random.nextInt(1, 25), random);
      store.getIndex().indexQueuedCommits();
      if (indexState != IndexState.DELETED) {
        indexed.addAll(blobs);
        copyFiles("index", image);
      }
      if (indexState != IndexState.COMPLETE) {
        blobs.addAll(writeBlobs(store, random.nextInt(1, 25), random));
      }
      blobs.forEach(blob -> locations.put(blob, store.getIndex().findLocation(blob)));
      copyFiles("segments", image);
    }
    List<BlobLocation> candidates = new ArrayList<>(locations.values());
    BlobLocation target = candidates.get(random.nextInt(candidates.size()));
    injectFault(
        fault,
        new SegmentFiles(image.resolve("segments")).getPath(target.segmentId()),
        target.offset(),
        random);

    boolean needsScrubber = indexState != IndexState.DELETED && !changesLength(fault);
    for (int start = 0; start < 2; start++) {
      try (BlobStore store = openStore(image)) {
        if (start == 0) {
          new SegmentChecker(store).checkSegments();
          if (needsScrubber) {
            new Scrubber(store, Long.MAX_VALUE, new SimpleMeterRegistry()).scrubSegments();
          }
        }
        // Listed before any read, because a read also reports a corrupt record.
        List<BlobRef> reported =
            store.getCorruptRecords().listRecords(BatchKey.MIN, Integer.MAX_VALUE).stream()
                .map(CorruptRecords.Entry::blob)
                .toList();
        assertThat(store.getIndex().getVolume(1).corruptCount()).isEqualTo(reported.size());
        locations.forEach((blob, location) -> {
          ReadStatus status = readBlob(store, blob);
          if (reported.contains(blob)) {
            assertThat(status).isEqualTo(ReadStatus.CORRUPT);
          } else if (status != ReadStatus.FOUND) {
            // A replica copies an absent blob from its peers before it counts as complete.
            assertThat(status).isEqualTo(ReadStatus.ABSENT);
            assertThat(indexed).doesNotContain(blob);
          }
          if (location.segmentId() != target.segmentId() || fault == Fault.GARBAGE_TAIL) {
            assertThat(status).isEqualTo(ReadStatus.FOUND);
          }
        });
        assertThat(readBlob(store, FORGED_BLOB)).isEqualTo(ReadStatus.ABSENT);
        assertThat(readBlob(store, writeBlob(store, new byte[10]))).isEqualTo(ReadStatus.FOUND);
      }
    }
  }

  private static boolean changesLength(Fault fault) {
    return fault == Fault.DELETE || fault == Fault.TRUNCATE || fault == Fault.GARBAGE_TAIL;
  }

  private static void injectFault(Fault fault, Path path, int recordOffset, SplittableRandom random)
      throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int offset = random.nextInt(recordOffset + SegmentFormat.ALIGNMENT);
    switch (fault) {
      case DELETE -> {
        Files.delete(path);
        return;
      }
      case TRUNCATE -> bytes = Arrays.copyOf(bytes, offset);
      case FLIP_BITS -> {
        for (int count = random.nextInt(1, 9); count > 0; count--) {
          flipBit(bytes, random.nextInt(recordOffset + SegmentFormat.ALIGNMENT), random);
        }
      }
      case GARBAGE_TAIL -> {
        byte[] tail = new byte[random.nextInt(1, 10_000)];
        random.nextBytes(tail);
        bytes = ByteBuffer.allocate(bytes.length + tail.length).put(bytes).put(tail).array();
      }
      case OVERWRITE_RANGE ->
          Arrays.fill(
              bytes,
              offset,
              Math.min(bytes.length, offset + random.nextInt(1, 10_000)),
              (byte) random.nextInt(-1, 2));
      case CORRUPT_HEADER ->
          flipBit(bytes, recordOffset + random.nextInt(SegmentFormat.HEADER_LENGTH), random);
      case HEADER_AS_PADDING -> bytes[recordOffset] = -1;
      case CORRUPT_SALT -> flipBit(bytes, random.nextInt(1 + Integer.BYTES), random);
    }
    Files.write(path, bytes);
  }

  private static void flipBit(byte[] bytes, int offset, SplittableRandom random) {
    bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  @Test
  void startsOnSegmentWithTailOfGigabytes() throws IOException {
    BlobRef blob;
    Path image = directory.resolve("image");
    try (BlobStore store = openStore(directory)) {
      blob = writeBlob(store, new byte[10]);
      copyFiles("segments", image);
    }
    Path path = new SegmentFiles(image.resolve("segments")).getPath(1);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(3L << 30);
    }
    try (BlobStore store = openStore(image)) {
      assertThat(readBlob(store, blob)).isEqualTo(ReadStatus.FOUND);
    }
  }

  @Test
  void startsOnSegmentThatCannotBeRead() throws IOException {
    // Reading a directory fails with an I/O error, as reading a bad sector does.
    Files.createDirectory(new SegmentFiles(directory.resolve("segments")).getPath(1));
    try (BlobStore store = openStore(directory)) {
      assertThat(readBlob(store, writeBlob(store, new byte[10]))).isEqualTo(ReadStatus.FOUND);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "0, 30", "70, 100"})
  void findsZeroedSealedSegmentAtTheStart(int startPercent, int endPercent) throws Exception {
    List<BlobRef> blobs = new ArrayList<>();
    try (BlobStore store = openStore(directory)) {
      byte[] content = new byte[10_000];
      Arrays.fill(content, (byte) 1);
      for (int count = 0; count < 10; count++) {
        blobs.add(writeBlob(store, content));
      }
      store.sealSegment(1);
    }
    Path path = new SegmentFiles(directory.resolve("segments")).getPath(1);
    byte[] bytes = Files.readAllBytes(path);
    Arrays.fill(
        bytes, bytes.length * startPercent / 100, bytes.length * endPercent / 100, (byte) 0);
    Files.write(path, bytes);

    try (BlobStore store = openStore(directory)) {
      new SegmentChecker(store).checkSegments();
      long reportedCount = store.getCorruptRecords().countCorrupt();
      assertThat(reportedCount)
          .isGreaterThan(2)
          .isEqualTo(
              blobs.stream().filter(blob -> readBlob(store, blob) == ReadStatus.CORRUPT).count());
    }
  }

  @Test
  void findsOpenSegmentThatIsDeletedWhileTheStoreRuns() throws Exception {
    try (BlobStore store = openStore(directory)) {
      writeBlob(store, new byte[10]);
      store.getIndex().indexQueuedCommits();
      Files.delete(store.getFiles().getPath(1));
      new SegmentChecker(store).checkSegments();
      assertThat(store.getIndex().getVolume(1).corruptCount()).isOne();
      assertThat(readBlob(store, writeBlob(store, new byte[10]))).isEqualTo(ReadStatus.FOUND);
    }
  }
}
