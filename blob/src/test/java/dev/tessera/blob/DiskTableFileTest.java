package dev.tessera.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Mode;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.blob.disk.DiskTable.Stored;
import dev.tessera.blob.store.SegmentFiles;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.rpc.Mutations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class DiskTableFileTest {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  private static final Stored REBUILT_TABLE = DiskTable.createEmpty(Mode.REBUILT).toStored();

  @TempDir Path directory;
  private DiskLayout layout;
  private Path file;

  @BeforeEach
  void createLayout() throws IOException {
    layout =
        new DiskLayout(
            new DiskSettings(directory, List.of(directory), false, true, 1, SegmentFiles::new), 7);
    file = Files.createDirectories(directory.resolve("node-7/disks")).resolve("table");
  }

  @Test
  void readsEveryTableThatItHasWritten() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 100; count++) {
      Stored table = createTable(random, random.nextInt(40), random.nextInt(500));
      layout.writeTable(new DiskTable(table));

      assertThat(layout.readTable().toStored()).isEqualTo(table);
    }
  }

  /** An empty table of another mode would count an empty store as a copy. */
  @Test
  void rebuildsATableAfterEveryChangedByteAndEveryTruncation() throws IOException {
    SplittableRandom random = new SplittableRandom(2);
    layout.writeTable(new DiskTable(createTable(random, 2, 3)));
    byte[] intact = Files.readAllBytes(file);

    for (int index = 0; index < intact.length; index++) {
      byte[] damaged = intact.clone();
      damaged[index] ^= (byte) random.nextInt(1, 256);
      assertThat(readTable(damaged)).as("index=%d", index).isEqualTo(REBUILT_TABLE);
      assertThat(readTable(Arrays.copyOf(intact, index))).isEqualTo(REBUILT_TABLE);
    }
    Files.delete(file);
    assertThat(layout.readTable().toStored()).isEqualTo(REBUILT_TABLE);
  }

  static Stream<byte[]> createBodies() {
    return Mutations.mutate(CODEC.encode(createTable(new SplittableRandom(3), 3, 5)));
  }

  /** The input is parsed as the body of a file with a correct checksum. */
  @MethodSource("createBodies")
  @FuzzTest(maxDuration = "1m")
  void rejectsInputOrReturnsATableThatRoundTrips(byte[] input) throws IOException {
    Stored table;
    try {
      table = readTable(RecordFrames.createFrame(input));
    } catch (MalformedMessageException _) {
      return;
    }
    assertThat(table.disks()).extracting(Entry::id).doesNotHaveDuplicates();
    assertThat(table.assignments()).extracting(Assignment::volumeId).doesNotHaveDuplicates();
    assertThat(readTable(RecordFrames.createFrame(CODEC.encode(table)))).isEqualTo(table);
  }

  private Stored readTable(byte[] content) throws IOException {
    Files.write(file, content);
    return layout.readTable().toStored();
  }

  private static <T> T drawValue(SplittableRandom random, T[] values) {
    return values[random.nextInt(values.length)];
  }

  private static Stored createTable(SplittableRandom random, int diskCount, int volumeCount) {
    return new Stored(
        drawValue(random, Mode.values()),
        random.nextInt(),
        IntStream.range(0, diskCount)
            .mapToObj(index ->
                new Entry(
                    random.nextLong(),
                    "/srv/disk " + Character.toString(random.nextInt(1, 0xd800)) + index,
                    random.nextLong(),
                    drawValue(random, Status.values()),
                    random.nextBoolean()))
            .toList(),
        IntStream.range(0, volumeCount)
            .mapToObj(volumeId ->
                new Assignment(
                    volumeId,
                    random.nextLong(),
                    random.nextInt(),
                    random.nextBoolean(),
                    random.nextLong()))
            .toList());
  }
}
