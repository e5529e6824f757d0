package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Mutations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** To fuzz: {@code JAZZER_FUZZ=1 ./mvnw -pl blob test -Dtest=SegmentFooterTest}. */
class SegmentFooterTest {
  private static final int SEGMENT_ID = 7;
  private static final int SALT = 0x1234abcd;
  private static final int OFFSET = 1 << 30;

  private static List<LocatedBlob> createRecords(int recordCount, SplittableRandom random) {
    List<LocatedBlob> records = new ArrayList<>();
    BlobRef blob = new BlobRef(1, 0, Long.MAX_VALUE, 1);
    int offset = SegmentFormat.ALIGNMENT;
    while (records.size() < recordCount) {
      // Each field changes by itself, so that each of them ends some runs.
      blob =
          new BlobRef(
              random.nextInt(8) == 0 ? random.nextInt(1, Integer.MAX_VALUE) : blob.volumeId(),
              random.nextInt(8) == 0 ? random.nextInt() : blob.generation(),
              random.nextInt(8) == 0 ? random.nextLong() : blob.id() + 1,
              random.nextInt(50) == 0 ? BlobRef.MAX_LENGTH : random.nextInt(1, 10_000));
      offset = random.nextInt(8) == 0 ? SegmentFormat.alignUp(offset) : offset;
      records.add(new LocatedBlob(blob, new BlobLocation(SEGMENT_ID, offset, blob.length())));
      offset = records.getLast().location().getEndOffset();
    }
    return records;
  }

  private static ByteBuffer encodeFooter(List<LocatedBlob> records, int salt) {
    SegmentFooter.Builder builder = new SegmentFooter.Builder();
    builder.addRecords(records.subList(0, records.size() / 2));
    builder.addRecords(records.subList(records.size() / 2, records.size()));
    return builder.encodeFooter(SEGMENT_ID, SegmentState.SHARED, salt, OFFSET);
  }

  private static byte[] copyBytes(ByteBuffer source, int length) {
    byte[] bytes = new byte[length];
    source.get(0, bytes);
    return bytes;
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void roundTripsAndRejectsEveryChange(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<LocatedBlob> records = createRecords(seed * seed, random);
    ByteBuffer footer = encodeFooter(records, SALT);
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET, footer))
        .isEqualTo(new SegmentFooter(footer.limit(), SegmentState.SHARED, records));

    assertThat(SegmentFooter.parseFooter(SEGMENT_ID + 1, SALT, OFFSET, footer)).isNull();
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT + 1, OFFSET, footer)).isNull();
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET + 4096, footer)).isNull();
    ByteBuffer truncated = footer.slice(0, random.nextInt(footer.limit()));
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET, truncated)).isNull();
    for (int count = 0; count < 100; count++) {
      byte[] bytes = copyBytes(footer, footer.limit());
      int span = count % 2 == 0 ? SegmentFooter.TRAILER_LENGTH : bytes.length;
      bytes[bytes.length - 1 - random.nextInt(span)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET, ByteBuffer.wrap(bytes)))
          .isNull();
    }
  }

  /** A client could compute such a footer, and end a blob with it. */
  @Test
  void rejectsFooterOfSegmentWithoutSalt() {
    ByteBuffer footer = encodeFooter(createRecords(3, new SplittableRandom(1)), 0);
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, 0, OFFSET, footer)).isNull();
  }

  @Test
  void longestRunsOfOneCommitFitIntoMaxLength() {
    int recordLength = SegmentFormat.computeRecordLength(1);
    BlobRef blob = new BlobRef(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE, 1);
    List<LocatedBlob> records =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new LocatedBlob(blob, new BlobLocation(1, index * recordLength, 1)))
            .toList();
    assertThat(encodeFooter(records, SALT).limit()).isLessThan(2 * recordLength * records.size());
  }

  static Stream<byte[]> createRuns() {
    ByteBuffer footer = encodeFooter(createRecords(12, new SplittableRandom(1)), SALT);
    int runsLength = footer.getInt(footer.limit() - SegmentFooter.TRAILER_LENGTH);
    return Mutations.mutate(copyBytes(footer, runsLength));
  }

  /** The input is parsed as a footer, and as the runs of one with a correct checksum. */
  @MethodSource("createRuns")
  @FuzzTest(maxDuration = "1m")
  void rejectsInputOrReturnsDisjointRecordsBeforeTheFooter(byte[] input) {
    assertThat(SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET, ByteBuffer.wrap(input)))
        .isNull();
    ByteBuffer encoded =
        SegmentFooter.encodeFooter(
            ByteBuffer.wrap(input), SEGMENT_ID, SegmentState.SHARED, SALT, OFFSET);
    SegmentFooter footer = SegmentFooter.parseFooter(SEGMENT_ID, SALT, OFFSET, encoded);
    if (footer == null) {
      return;
    }
    int endOffset = 0;
    for (LocatedBlob record : footer.records()) {
      assertThat(record.blob().length()).isBetween(1, BlobRef.MAX_LENGTH);
      assertThat(record.location().offset()).isBetween(endOffset, OFFSET);
      endOffset = record.location().getEndOffset();
    }
    assertThat(endOffset).isLessThanOrEqualTo(OFFSET);
    assertThat(
            SegmentFooter.parseFooter(
                SEGMENT_ID, SALT, OFFSET, encodeFooter(footer.records(), SALT)))
        .extracting(SegmentFooter::records)
        .isEqualTo(footer.records());
  }
}
