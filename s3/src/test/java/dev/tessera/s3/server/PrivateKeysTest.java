package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tessera.s3.server.ServerSettings.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads keys as OpenSSL writes them. Loading includes a handshake with the key. */
class PrivateKeysTest {
  @TempDir Path directory;

  @BeforeEach
  void requireOpenssl() throws Exception {
    assumeTrue(Boolean.getBoolean("requirePrograms") || runOpenssl("version") == 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rsa:2048",
        "ec -pkeyopt ec_paramgen_curve:P-256",
        "ec -pkeyopt ec_paramgen_curve:P-521"
      })
  void loadsATraditionalKey(String algorithm) throws Exception {
    TlsFiles files = createFiles(algorithm, "-traditional");
    assertThat(Files.readString(files.privateKey(), US_ASCII)).containsPattern("BEGIN (RSA|EC) ");
    assertThatCode(() -> new CertificateLoader(files).close()).doesNotThrowAnyException();
  }

  @Test
  void namesThePassphraseAsTheCause() throws Exception {
    TlsFiles files = createFiles("rsa:2048", "-aes128 -passout pass:test");
    assertThatThrownBy(() -> new CertificateLoader(files)).hasMessageContaining("passphrase");
  }

  private TlsFiles createFiles(String algorithm, String keyOptions) throws Exception {
    assertThat(
            runOpenssl(
                "req -x509 -nodes -subj /CN=test -out cert.pem -keyout pkcs8.pem -newkey "
                    + algorithm))
        .isZero();
    assertThat(runOpenssl("pkey -in pkcs8.pem -out key.pem " + keyOptions)).isZero();
    return new TlsFiles(directory.resolve("cert.pem"), directory.resolve("key.pem"));
  }

  private int runOpenssl(String arguments) throws Exception {
    return new ProcessBuilder(("env openssl " + arguments).split(" ", -1))
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
