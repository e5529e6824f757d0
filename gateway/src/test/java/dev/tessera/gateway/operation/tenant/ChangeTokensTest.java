package dev.tessera.gateway.operation.tenant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.s3.S3Exception;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class ChangeTokensTest {
  @Test
  void acceptsExactlyItsOwnTokens() {
    Random random = new Random(1);
    for (int count = 0; count < 2_000; count++) {
      long sequence = random.nextLong(1L << 62);
      ChangeTokens.Token token =
          new ChangeTokens.Token(
              random.nextLong(),
              new ChangePosition(random.nextLong(), sequence, sequence + random.nextInt(3)));
      String prefix = "u/" + random.nextInt() + "/";
      String text = ChangeTokens.formatToken(token, prefix);
      byte[] damaged = Base64.getUrlDecoder().decode(text);
      damaged[random.nextInt(damaged.length)] ^= (byte) random.nextInt(1, 256);

      assertThat(ChangeTokens.parseToken(text, prefix)).isEqualTo(token);
      assertInvalid(text, prefix + "x");
      assertInvalid(Base64.getUrlEncoder().encodeToString(damaged), prefix);
      assertInvalid(text.substring(0, random.nextInt(text.length())), prefix);
    }
  }

  static Stream<byte[]> createTokenBytes() {
    Random random = new Random(2);
    ChangeTokens.Token token = new ChangeTokens.Token(7, new ChangePosition(1, 2, 3));
    return IntStream.range(0, 200)
        .mapToObj(_ -> {
          byte[] bytes = Base64.getUrlDecoder().decode(ChangeTokens.formatToken(token, ""));
          bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
          return bytes;
        });
  }

  /**
   * Parses {@code input} as text, and as the bytes of a token whose checksum is right. To fuzz with
   * coverage guidance, set {@code JAZZER_FUZZ=1}.
   */
  @MethodSource("createTokenBytes")
  @FuzzTest(maxDuration = "1m")
  void rejectsATokenOrReturnsItsExactPosition(byte[] input) {
    byte[] bytes = input.clone();
    if (bytes.length >= Integer.BYTES) {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, bytes.length - Integer.BYTES);
      ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
    }
    for (String text :
        List.of(new String(input, UTF_8), Base64.getUrlEncoder().encodeToString(bytes))) {
      ChangeTokens.Token token;
      try {
        token = ChangeTokens.parseToken(text, "");
      } catch (S3Exception _) {
        continue;
      }
      assertThat(token.position().sequence()).isBetween(0L, token.position().deletionSequence());
      assertThat(Base64.getUrlDecoder().decode(ChangeTokens.formatToken(token, "")))
          .isEqualTo(Base64.getUrlDecoder().decode(text));
    }
  }

  private static void assertInvalid(String text, String prefix) {
    assertThatThrownBy(() -> ChangeTokens.parseToken(text, prefix)).isInstanceOf(S3Exception.class);
  }
}
