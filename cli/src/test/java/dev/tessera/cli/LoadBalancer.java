package dev.tessera.cli;

import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** HAProxy with the configuration of docs/operations.md, in which only the addresses differ. */
public final class LoadBalancer implements AutoCloseable {
  /** Within this JVM's port range, and above the ports of its clusters. */
  private static final int PORT_OFFSET = 100;

  private final int port;
  private final Process process;

  /** Starts the proxy, and waits until it listens. Concurrent proxies differ in {@code index}. */
  public LoadBalancer(Path directory, List<NodeRow> gateways, int index) throws IOException {
    this(directory, gateways, index, /* hidesDisconnects= */ false);
  }

  /** With {@code hidesDisconnects}, the proxy lacks the manual's {@code option abortonclose}. */
  public LoadBalancer(Path directory, List<NodeRow> gateways, int index, boolean hidesDisconnects)
      throws IOException {
    Programs.assumeWorking("haproxy", "-v");
    port = PortRange.getFirstPort() + PORT_OFFSET + index;
    String manual = Files.readString(Path.of("../docs/operations.md"));
    String configuration =
        manual
                .split("```haproxy\n", -1)[1]
                .split("```", -1)[0]
                .replace("option abortonclose", hidesDisconnects ? "" : "option abortonclose")
                .replaceAll("bind \\S+", "bind " + getEndpoint())
                .replaceAll("(?m)^ +server .*\n", "")
            + gateways.stream().map(LoadBalancer::formatServer).collect(Collectors.joining());
    Path file = Files.writeString(directory.resolve("haproxy-" + index + ".cfg"), configuration);
    process =
        new ProcessBuilder("haproxy", "-db", "-n", "2000", "-f", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy-" + index + ".log").toFile())
            .start();
    await()
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  private static String formatServer(NodeRow gateway) {
    return "  server %s %s port %d%n"
        .formatted(gateway.name(), gateway.endpoint(), URI.create(gateway.metricsUrl()).getPort());
  }

  public String getEndpoint() {
    return "127.0.0.1:" + port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
