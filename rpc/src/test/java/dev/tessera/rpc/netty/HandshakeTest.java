package dev.tessera.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.WireVersions;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HandshakeTest {
  final EventLoopGroup loops = EventLoops.createGroup("handshake", 1);

  @AfterEach
  void stopLoops() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** Returns the client's error message, or null if the server responded. */
  String findRejection(ClusterCredentials client, ClusterCredentials server) throws IOException {
    NettyScheduler scheduler = new NettyScheduler(loops.next());
    try (NettyRpcServer rpcServer = new NettyRpcServer(loops, "127.0.0.1:0", server);
        NettyRpcClient rpcClient = new NettyRpcClient(scheduler, client)) {
      return Futures.composeAsync(
              () ->
                  rpcClient.call(
                      rpcServer.getAddress(), HeartbeatDetector.HEARTBEAT, Empty.INSTANCE, 30_000),
              scheduler)
          .handle((_, failure) -> failure == null ? null : failure.getMessage())
          .join();
    }
  }

  static ClusterCredentials createCredentials(ClusterKeys keys, boolean usesTls) {
    ClusterCredentials credentials = ClusterCredentials.generate();
    credentials.setKeys(ClusterKeys.parse(keys.toPem()));
    return usesTls ? credentials.withLoopbackEncryption() : credentials;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyPeersWithinOneRotationStep(boolean usesTls) throws IOException {
    List<ClusterCredentials> steps =
        Stream.iterate(
                ClusterKeys.generate(), keys -> ClusterKeys.parse(keys.toPem()).advanceRotation())
            .limit(ClusterKeys.ROTATION_STEP_COUNT + 1)
            .map(keys -> createCredentials(keys, usesTls))
            .toList();
    for (int clientStep = 0; clientStep < steps.size(); clientStep++) {
      for (int serverStep = 0; serverStep < steps.size(); serverStep++) {
        String rejection = findRejection(steps.get(clientStep), steps.get(serverStep));
        assertThat(rejection == null)
            .as("clientStep=%d serverStep=%d rejection=%s", clientStep, serverStep, rejection)
            .isEqualTo(Math.abs(clientStep - serverStep) <= 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2|3|",
        "4|5|",
        "3|3|",
        "2|9|",
        "1|2|versions 3 to 4, and this node has versions 1 to 2: upgrade this node",
        "5|5|versions 3 to 4, and this node has version 5: upgrade the peer"
      })
  void requiresACommonWireVersion(int clientMin, int clientMax, String expectedRejection)
      throws IOException {
    ClusterCredentials server = ClusterCredentials.generate();
    ClusterCredentials client = createCredentials(server.getKeys(), false);
    server.setWireVersions(new WireVersions(3, 4));
    client.setWireVersions(new WireVersions(clientMin, clientMax));
    if (expectedRejection == null) {
      assertThat(findRejection(client, server)).isNull();
    } else {
      assertThat(findRejection(client, server)).contains(expectedRejection);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAPeerOfAnotherNetworkNamespaceOnlyWithTls(boolean usesTls) throws IOException {
    ClusterKeys keys = ClusterKeys.generate();
    ClusterCredentials client = createCredentials(keys, usesTls);

    client.setNetworkNamespace("other");
    assertThat(findRejection(client, createCredentials(keys, usesTls)) == null).isEqualTo(usesTls);
  }

  @Test
  void readsAFileAsAnEditorSavesIt(@TempDir Path directory) throws IOException {
    ClusterKeys keys = ClusterKeys.generate();
    Path file =
        Files.writeString(
            directory.resolve("cluster.pem"), "\ufeff\r\n" + keys.toPem().replace("\n", "\r\n"));
    assertThat(ClusterKeys.read(file).listFingerprints()).isEqualTo(keys.listFingerprints());
  }
}
