package dev.tessera.blob.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.blob.RecordFrames;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.rpc.Mutations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class DiskLabelTest {
  private static final int SLOT_BYTES = 4096;
  private static final Codec<DiskLabel> CODEC = Codec.of(DiskLabel.class);

  @TempDir Path directory;

  @Test
  void readsTheNewestIntactSlotAfterAnyDamageOrReportsCorruption() throws IOException {
    Random random = new Random(1);
    Path file = directory.resolve(DiskLabel.FILE_NAME);
    DiskLabel older = new DiskLabel(7, Long.MAX_VALUE, 1L << 32);
    older.replaceFile(directory);
    DiskLabel newer = older.writeSuccessor(directory);
    byte[] intact = Files.readAllBytes(file);
    assertThat(DiskLabel.readFrom(directory)).isEqualTo(newer);

    for (int count = 0; count < 200; count++) {
      byte[] damaged = intact.clone();
      int slots = 1 + random.nextInt(3);
      for (int slot = 0; slot < 2; slot++) {
        damaged[slot * SLOT_BYTES + random.nextInt(24)] ^=
            (byte) ((slots >> slot & 1) << random.nextInt(8));
      }
      Files.write(file, damaged);
      if (slots == 3) {
        assertThatThrownBy(() -> DiskLabel.readFrom(directory))
            .isInstanceOf(CorruptDataException.class);
      } else {
        assertThat(DiskLabel.readFrom(directory)).isEqualTo(slots == 1 ? newer : older);
      }
    }
  }

  /** The generations start just below powers of two, where their encoding gets longer. */
  @Test
  void readsThePreviousOrTheNextLabelAfterAnyTornUpdate() throws IOException {
    Random random = new Random(2);
    Path file = directory.resolve(DiskLabel.FILE_NAME);
    for (int exponent = 2; exponent < Long.SIZE - 1; exponent++) {
      DiskLabel label = new DiskLabel(random.nextInt(), random.nextLong(), (1L << exponent) - 2);
      label.replaceFile(directory);
      for (int count = 0; count < 3; count++) {
        byte[] before = Files.readAllBytes(file);
        DiskLabel next = label.writeSuccessor(directory);
        byte[] after = Files.readAllBytes(file);
        byte[] torn = after.clone();
        for (int index = 0; index < torn.length; index++) {
          torn[index] = random.nextInt(4) == 0 ? before[index] : after[index];
        }

        assertThat(readLabel(torn)).isEqualTo(Arrays.equals(torn, after) ? next : label);
        assertThat(readLabel(after)).isEqualTo(next);
        label = next;
      }
    }
  }

  static Stream<byte[]> createBodies() {
    return Mutations.mutate(CODEC.encode(new DiskLabel(7, Long.MAX_VALUE, 1L << 32)));
  }

  /** The input is parsed as a slot beside an intact one, and as a body with a correct checksum. */
  @MethodSource("createBodies")
  @FuzzTest(maxDuration = "1m")
  void ignoresACorruptSlotAndRejectsInputOrReturnsALabelThatRoundTrips(byte[] input)
      throws IOException {
    DiskLabel intact = new DiskLabel(7, 1, Long.MAX_VALUE);
    byte[] content = Arrays.copyOf(RecordFrames.createFrame(CODEC.encode(intact)), 2 * SLOT_BYTES);
    System.arraycopy(input, 0, content, SLOT_BYTES, Math.min(input.length, SLOT_BYTES));
    assertThat(readLabel(content)).isEqualTo(intact);

    DiskLabel label;
    try {
      label = readLabel(RecordFrames.createFrame(input));
    } catch (CorruptDataException _) {
      assertThat(input.length).isGreaterThan(SLOT_BYTES - RecordFrames.HEADER_BYTES);
      return;
    } catch (MalformedMessageException _) {
      return;
    }
    assertThat(readLabel(RecordFrames.createFrame(CODEC.encode(label)))).isEqualTo(label);
  }

  private DiskLabel readLabel(byte[] content) throws IOException {
    Files.write(directory.resolve(DiskLabel.FILE_NAME), content);
    return DiskLabel.readFrom(directory);
  }

  @Test
  void writesNoSuccessorOnAnotherDiskOrInAnEmptyDirectory() throws IOException {
    DiskLabel own = new DiskLabel(7, 1, 5);
    assertThatThrownBy(() -> own.writeSuccessor(directory)).isInstanceOf(IOException.class);
    assertThat(directory).isEmptyDirectory();

    DiskLabel other = new DiskLabel(7, 2, 5);
    other.replaceFile(directory);
    assertThatThrownBy(() -> own.writeSuccessor(directory)).isInstanceOf(IOException.class);
    assertThat(DiskLabel.readFrom(directory)).isEqualTo(other);
  }
}
