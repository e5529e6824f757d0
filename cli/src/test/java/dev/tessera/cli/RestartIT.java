package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.command.Json;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import tools.jackson.databind.JsonNode;

/** Crashes and restarts the nodes of one cluster, which each test leaves complete. */
class RestartIT {
  static final AtomicInteger NEXT_SEED = new AtomicInteger();

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory);
    try (S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
    }
  }

  @BeforeEach
  void startMissingNodes() {
    cluster.startMissingNodes();
  }

  static List<CheckedWriter> startWriters(Supplier<S3Client> clients) {
    List<CheckedWriter> writers =
        Stream.generate(() -> new CheckedWriter(NEXT_SEED.incrementAndGet(), clients))
            .limit(3)
            .toList();
    writers.forEach(writer -> writer.awaitWrites(60));
    return writers;
  }

  static Map<String, Long> getPids() {
    return cluster.getStatus().nodes().stream()
        .collect(Collectors.toMap(NodeRow::name, NodeRow::pid));
  }

  @Test
  void keepsAcknowledgedWritesAndDeletesAfterEveryProcessIsKilled() {
    Map<String, String> environment = cluster.readEnvironment();
    List<CheckedWriter> writers;
    try (S3Client client = cluster.createStrictClient(0)) {
      writers = startWriters(() -> client);
      LocalCluster.stopNodes("KILL", cluster.getStatus().nodes());
      writers.forEach(
          writer -> assertThat(writer.stopAndGetFailure()).isInstanceOf(SdkException.class));
    }
    assertThat(cluster.getStatus().nodes()).extracting(NodeRow::pid).containsOnlyNulls();
    cluster.startMissingNodes();
    assertThat(cluster.readEnvironment()).isEqualTo(environment);
    try (S3Client client = cluster.createStrictClient(1)) {
      writers.forEach(writer -> writer.verifyContents(client));
    }
  }

  @Test
  void reportsDeadAndPausedNodesAndRestartsOnlyTheDead() {
    Map<String, Long> pids = getPids();
    NodeRow paused = cluster.getNode("storage-1");
    LocalCluster.stopNodes(
        "KILL",
        List.of(
            cluster.getNode("witness-1"),
            cluster.getNode("coordinator-1"),
            cluster.getNode("coordinator-2")));
    LocalCluster.sendSignal("STOP", paused);
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() ->
              assertThat(cluster.getStatus().groups())
                  .hasSize(3)
                  .allSatisfy(group -> {
                    assertThat(group.leader()).isIn("storage-2", "storage-3");
                    assertThat(group.witness()).isNotIn("witness-1", "storage-1");
                  }));
      JsonNode status =
          Json.MAPPER.readTree(cluster.runCommand("cluster", "status", "--json").requireSuccess());
      assertThat(status.at("/nodes/0").propertyNames())
          .contains("name", "role", "pid", "metricsUrl");
      assertThat(status.at("/nodes/0/role").asString()).isEqualTo("coordinator");
      assertThat(status.at("/nodes/0/pid").isNull()).isTrue();
      assertThat(status.at("/nodes/3/pid").asLong()).isEqualTo(paused.pid());
      assertThat(status.at("/nodes/3/state").asString()).isEqualTo("unresponsive");
      assertThat(status.at("/groups/2").propertyNames())
          .contains("id", "epoch", "leader", "witness");
    } finally {
      LocalCluster.sendSignal("CONT", paused);
    }
    cluster.startMissingNodes();
    assertThat(
            getPids().entrySet().stream()
                .filter(entry -> !entry.getValue().equals(pids.get(entry.getKey())))
                .map(Map.Entry::getKey))
        .containsExactlyInAnyOrder("witness-1", "coordinator-1", "coordinator-2");
  }

  @Test
  void reportsARestartedStorageNodeReadyOnlyAfterItsReplicasHaveCaughtUp() {
    NodeRow restarted = cluster.getNode("storage-1");
    List<NodeRow> peers = List.of(cluster.getNode("storage-2"), cluster.getNode("storage-3"));
    LocalCluster.stopNodes("KILL", List.of(restarted));
    peers.forEach(peer -> LocalCluster.sendSignal("STOP", peer));
    CompletableFuture<String> start;
    try {
      start = CompletableFuture.supplyAsync(cluster::startMissingNodes);
      // The polls are frequent, so that they also cover each step of the start-up.
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofSeconds(10))
          .pollInterval(Duration.ofMillis(2))
          .until(() -> {
            int status = fetchReadiness(restarted);
            assertThat(status).isNotEqualTo(HttpURLConnection.HTTP_OK);
            return status == HttpURLConnection.HTTP_UNAVAILABLE;
          });
    } finally {
      peers.forEach(peer -> LocalCluster.sendSignal("CONT", peer));
    }
    start.join();
    assertThat(fetchReadiness(restarted)).isEqualTo(HttpURLConnection.HTTP_OK);
  }

  /** Returns the HTTP status of the node's readiness check, or 0 if the node does not listen. */
  static int fetchReadiness(NodeRow node) {
    try {
      return ((HttpURLConnection)
              URI.create(node.metricsUrl()).resolve("/health/ready").toURL().openConnection())
          .getResponseCode();
    } catch (IOException _) {
      return 0;
    }
  }

  @Test
  void loadsNoNativeLibraryFromATemporaryFileThatACrashWouldLeave() throws IOException {
    for (NodeRow node : cluster.getStatus().nodes()) {
      assertThat(Files.readAllLines(Path.of("/proc/" + node.pid() + "/maps")))
          .as(node.name())
          .filteredOn(mapping -> mapping.contains("librocksdb") || mapping.contains("libnetty"))
          .isNotEmpty()
          .allMatch(mapping -> mapping.contains("/lib/native/"));
    }
  }

  @Test
  void rejectsDataDirectoryUnderAnotherAddressOrRole() {
    NodeRow storage = cluster.getNode("storage-3");
    NodeRow witness = cluster.getNode("witness-2");
    LocalCluster.stopNodes("KILL", List.of(storage, witness));
    for (List<String> start :
        List.of(List.of("storage", witness.address()), List.of("coordinator", storage.address()))) {
      Launcher.Result result =
          Launcher.runTessera(
              start.getFirst(),
              "--listen=" + start.getLast(),
              "--coordinators=" + storage.address(),
              "--credentials=" + directory.resolve("credentials.pem"),
              "--data-dir=" + storage.dataDirectory());
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errors()).contains("belongs to the storage node at " + storage.address());
    }
  }

  @Test
  void failsNoRequestDuringRollingRestart() {
    try (S3Client first = cluster.createStrictClient(0);
        S3Client second = cluster.createStrictClient(1)) {
      AtomicReference<S3Client> selected = new AtomicReference<>(first);
      List<CheckedWriter> writers = startWriters(selected::get);
      try {
        for (NodeRow node : cluster.getStatus().nodes()) {
          if (node.role().equals("gateway")) {
            // Like a load balancer, send new requests elsewhere. Those in progress must finish.
            selected.set(node.name().equals("gateway-1") ? second : first);
            writers.forEach(writer -> writer.awaitWrites(1));
          }
          LocalCluster.stopNodes("TERM", List.of(node));
          assertThat(Path.of(node.logFile())).content().contains("Stopped");
          writers.forEach(writer -> writer.awaitWrites(5));
          cluster.startMissingNodes();
        }
      } finally {
        writers.forEach(writer -> assertThat(writer.stopAndGetFailure()).isNull());
      }
      writers.forEach(writer -> writer.verifyContents(first));
    }
  }
}
