package dev.tessera.blob.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.disk.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskLabelTest {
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
        damaged[slot * 4096 + random.nextInt(24)] ^=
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
