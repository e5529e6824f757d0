package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.ClusterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsReloaderTest {
  @Test
  void keepsThePreviousKeysUntilTheFileIsComplete(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.pem");
    ClusterCredentials credentials = ClusterCredentials.generate();
    ClusterKeys previous = credentials.getKeys();
    String nextPem = previous.advanceRotation().toPem();
    CredentialsReloader reloader = new CredentialsReloader(file, credentials);

    reloader.reloadFile();
    Files.writeString(file, nextPem.substring(0, nextPem.length() - 100));
    reloader.reloadFile();
    assertThat(credentials.getKeys()).isSameAs(previous);

    Files.writeString(file, nextPem);
    reloader.reloadFile();
    assertThat(credentials.getKeys().toPem()).isEqualTo(nextPem);
  }
}
