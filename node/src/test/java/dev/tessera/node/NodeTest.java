package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.raft.jraft.RaftSettings;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  @Test
  void doesNotMonitorReceiversOfDiskGeneration(@TempDir Path directory) throws Exception {
    try (Socket receiver = new Socket();
        Socket control = new Socket()) {
      Node node =
          new Node(
              new Node.Description(
                  NodeInfo.Role.STORAGE,
                  "storage",
                  "zone",
                  "127.0.0.1:0",
                  "storage.invalid:1",
                  "127.0.0.1:0",
                  "",
                  List.of(bindRefusingAddress(receiver))),
              ClusterCredentials.generate(),
              1);
      // Returns after the first report to the receiver has failed.
      node.openDisk(directory, RaftSettings.of(64 << 20, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL));

      FailureDetector detector = node.startLoop("test").client().getFailureDetector();
      String controlAddress = bindRefusingAddress(control);
      CompletableFuture<String> firstSuspicion = new CompletableFuture<>();
      detector.addListener(Runnable::run, firstSuspicion::complete);
      detector.probePeer(controlAddress);
      firstSuspicion.get(1, TimeUnit.MINUTES);

      List<String> suspectedAddresses = detector.listSuspectedAddresses(0);
      node.getLifecycle().runShutdownSteps();
      assertThat(suspectedAddresses).containsExactly(controlAddress);
    }
  }

  /** A socket that is bound and does not listen refuses every connection. */
  private static String bindRefusingAddress(Socket socket) throws IOException {
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return "127.0.0.1:" + socket.getLocalPort();
  }
}
