package dev.tessera.gateway.encryption;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterKeysTest {
  private final MasterKeys keys = MasterKeys.generate().withKey(MasterKey.generate());

  @Test
  void readsAFileAsEditorsSaveIt() {
    String text = "\uFEFF" + keys.formatFile().replace("\n", " \r\n\r\n").strip();
    assertThat(MasterKeys.parse(text).listIds()).isEqualTo(keys.listIds());
  }

  @Test
  void namesTheCauseWithoutQuotingAKey(@TempDir Path directory) throws IOException {
    String secret = keys.keys().getFirst().encodeSecret();
    Path file = directory.resolve("master-keys");
    assertRejected(Files.writeString(file, "# Empty\n"), "it has no key");
    assertRejected(Files.writeString(file, "\n" + secret.substring(1)), "line 2 is not 32 bytes");
    assertRejected(Files.writeString(file, secret, UTF_16), "UTF-8");
    assertRejected(Files.writeString(file, secret + "\n" + secret), "the same ID");
    assertRejected(Files.write(file, new byte[1 << 20]), "over 65536 bytes");
  }

  @Test
  void acceptsOrRejectsMutatedFiles() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 2_000; index++) {
      byte[] bytes = keys.formatFile().getBytes(UTF_8);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(128);
      roundTripsWhatItAccepts(bytes);
    }
  }

  @FuzzTest
  void roundTripsWhatItAccepts(byte[] bytes) {
    MasterKeys parsed;
    try {
      parsed = MasterKeys.parse(new String(bytes, UTF_8));
    } catch (IllegalArgumentException rejection) {
      assertThat(rejection).message().matches("line \\d+ is not .*|it has no key|two of .*");
      return;
    }
    assertThat(parsed.listIds()).allMatch(id -> id > 0);
    assertThat(MasterKeys.parse(parsed.formatFile()).listIds()).isEqualTo(parsed.listIds());
  }

  private void assertRejected(Path file, String cause) {
    assertThatThrownBy(() -> MasterKeys.read(file))
        .hasMessageContainingAll(file.toString(), cause)
        .hasMessageNotContaining(keys.keys().getFirst().encodeSecret().substring(1));
  }
}
