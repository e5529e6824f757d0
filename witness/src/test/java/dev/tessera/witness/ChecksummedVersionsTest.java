package dev.tessera.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.Versions;
import java.lang.reflect.Field;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ChecksummedVersionsTest {
  private static final int LENGTH = 20;

  private final ChecksummedVersions array = new ChecksummedVersions(LENGTH);

  @Test
  void detectsEveryFlippedBit() throws ReflectiveOperationException {
    for (int index = 0; index < LENGTH; index++) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        ChecksummedVersions flipped = new ChecksummedVersions(LENGTH);
        flipped.setVersion(index, 100);
        assertThat(flipped.getVersion(index)).isEqualTo(100);
        assertThat(flipped.isCorrupt()).isFalse();

        ((long[]) readField(flipped, "versions"))[index] ^= 1L << bit;
        flipped.getVersion(index);

        assertThat(flipped.isCorrupt()).as("index=%d bit=%d", index, bit).isTrue();
      }
    }
  }

  /** A faulty data line changes the same bit of every element, and the errors must not cancel. */
  @Test
  void detectsTheSameFlippedBitInAWholeBlock() throws ReflectiveOperationException {
    for (int sequence = 0; sequence < 500; sequence++) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        ChecksummedVersions flipped = new ChecksummedVersions(LENGTH);
        for (int index = 0; index < LENGTH; index++) {
          flipped.setVersion(index, Versions.getOpenVersion(2) + sequence + index % 3);
        }
        assertThat(flipped.isCorrupt()).isFalse();

        long[] versions = (long[]) readField(flipped, "versions");
        for (int index = 0; index < LENGTH; index++) {
          versions[index] ^= 1L << bit;
        }
        flipped.getVersion(0);

        assertThat(flipped.isCorrupt()).as("sequence=%d bit=%d", sequence, bit).isTrue();
      }
    }
  }

  @Test
  void detectsALostStoreWhenTheElementIsRaisedAgain() throws ReflectiveOperationException {
    array.raiseVersion(3, 100);
    array.raiseVersion(3, 101);
    ((long[]) readField(array, "versions"))[3] = 100;

    array.raiseVersion(3, 102);

    assertThat(array.isCorrupt()).isTrue();
  }

  @Test
  void detectsZeroedVersionsWithZeroedChecksums() throws ReflectiveOperationException {
    array.raiseVersion(3, 100);
    Arrays.fill((long[]) readField(array, "versions"), 0);
    Arrays.fill((int[]) readField(array, "checksums"), 0);

    array.getVersion(3);

    assertThat(array.isCorrupt()).isTrue();
  }

  private static Object readField(ChecksummedVersions owner, String name)
      throws ReflectiveOperationException {
    Field field = ChecksummedVersions.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
