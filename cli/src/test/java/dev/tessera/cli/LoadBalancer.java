package dev.tessera.cli;

import static org.awaitility.Awaitility.await;

import dev.tessera.cli.local.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** HAProxy with the configuration of the manual, in front of one gateway. */
record LoadBalancer(Process process, URI endpoint) implements AutoCloseable {
  static LoadBalancer start(NodeRow gateway, Path directory) throws IOException {
    Programs.assumeWorking("haproxy", "-v");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, loopback)) {
      port = probe.getLocalPort();
    }
    String configuration =
        Files.readString(Path.of("../docs/operations.md"))
            .replaceAll("(?s).*```haproxy\n(.*?)```.*", "$1")
            .replaceAll(" *server gateway-[23] .*\n", "")
            .replace("10.0.0.10:8080", "127.0.0.1:" + port)
            .replace("port 7401", "port " + URI.create(gateway.metricsUrl()).getPort())
            .replace("10.0.0.1:9000", gateway.endpoint());
    Path file = Files.writeString(directory.resolve("haproxy.cfg"), configuration);
    Process process =
        new ProcessBuilder("haproxy", "-db", "-f", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile())
            .start();
    await().ignoreExceptions().untilAsserted(() -> new Socket(loopback, port).close());
    return new LoadBalancer(process, URI.create("http://127.0.0.1:" + port));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
