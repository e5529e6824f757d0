package dev.tessera.gateway.operation.tenant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.s3.S3Exception;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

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

  private static void assertInvalid(String text, String prefix) {
    assertThatThrownBy(() -> ChangeTokens.parseToken(text, prefix)).isInstanceOf(S3Exception.class);
  }
}
