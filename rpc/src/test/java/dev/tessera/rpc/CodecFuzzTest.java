package dev.tessera.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A normal build runs seeded mutations of a valid encoding. To fuzz with coverage guidance: {@code
 * JAZZER_FUZZ=1 ./mvnw -pl rpc test -Dtest=CodecFuzzTest}.
 */
class CodecFuzzTest {
  static Stream<byte[]> createInputs() {
    return Mutations.mutate(CodecTest.CODEC.encode(CodecTest.SAMPLE));
  }

  @MethodSource("createInputs")
  @FuzzTest(maxDuration = "1m")
  void rejectsInputOrDecodesValueThatRoundTrips(byte[] input) {
    CodecTest.Everything value;
    try {
      value = CodecTest.CODEC.decode(input);
    } catch (MalformedMessageException exception) {
      // These records validate nothing, so this message would hide a defect in the codec.
      assertThat(exception).hasMessageNotContaining("constructor");
      return;
    }
    byte[] encoded = CodecTest.CODEC.encode(value);
    assertThat(CodecTest.CODEC.encode(CodecTest.CODEC.decode(encoded))).isEqualTo(encoded);
  }
}
