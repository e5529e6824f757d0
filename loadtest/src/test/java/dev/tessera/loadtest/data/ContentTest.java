package dev.tessera.loadtest.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentTest {
  private final Content content = new Content(7, 9003);
  private final byte[] bytes = content.generate();

  /** A state file describes objects that an earlier version may have written. */
  @Test
  void generatesTheHashSequence() {
    ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; words.remaining() >= Long.BYTES; index++) {
      assertThat(words.getLong()).isEqualTo(Content.hash(7, index));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4095})
  void detectsEachChangedByte(int offset) {
    ByteBuffer actual = ByteBuffer.wrap(bytes, offset, bytes.length - offset);
    assertThat(content.matches(offset, actual)).isTrue();
    for (int index = offset; index < bytes.length; index++) {
      bytes[index] ^= 1;
      assertThat(content.matches(offset, actual)).as("index=%d", index).isFalse();
      bytes[index] ^= 1;
    }
  }
}
