package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.command.Json;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import tools.jackson.databind.JsonNode;

/** The key, bucket and status-page commands, and the monitoring files, against one cluster. */
class AdministrationIT {
  private static final String BUCKET = "photos";
  private static final Duration REVOCATION_BOUND =
      Duration.ofMillis(CoordinatorClient.REVOCATION_BOUND_MILLIS);

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  @AutoClose static S3Client admin;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory);
    admin = cluster.createClient(0);
    admin.createBucket(request -> request.bucket(BUCKET));
    putObject(admin, "shared/first");
  }

  @Test
  void forcedRotationWaitsForRunningNodes(@TempDir Path operatorDirectory) throws IOException {
    for (String name : List.of("cluster.json", "credentials.pem")) {
      Files.copy(directory.resolve(name), operatorDirectory.resolve(name));
    }
    Path file = operatorDirectory.resolve("credentials.pem");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    String[] arguments = {"credentials", "rotate", "--force", "--data-dir=" + operatorDirectory};
    Launcher.runTessera(arguments).requireSuccess();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");

    Launcher.Result secondStep = Launcher.runTessera(arguments);

    assertThat(secondStep.exitStatus()).isOne();
    assertThat(secondStep.errors()).contains("storage-1 has keys");
  }

  @Test
  void enforcesGrantsAndRevocations() {
    JsonNode key = createKey("app");
    try (S3Client client = createClient(key)) {
      assertThat(readObject(client)).isEqualTo("content");
      assertForbidden(() -> putObject(client, "app/first"));

      cluster
          .runCommand(
              "key",
              "grant",
              "app",
              "--bucket",
              BUCKET,
              "--prefix",
              "app/",
              "--permission",
              "write")
          .requireSuccess();
      await()
          .atMost(REVOCATION_BOUND)
          .ignoreException(S3Exception.class)
          .untilAsserted(() -> putObject(client, "app/first"));
      assertForbidden(() -> putObject(client, "shared/second"));
      assertThat(cluster.runCommand("key", "list").requireSuccess())
          .containsPattern("app +write +photos +app/")
          .doesNotContain(key.get("secret").asString());

      cluster
          .runCommand(
              "key grant app --bucket photos --prefix app/ --permission upload --actions s3:PutObjectTagging"
                  .split(" "))
          .requireSuccess();
      await()
          .atMost(REVOCATION_BOUND)
          .untilAsserted(() -> assertForbidden(() -> putObject(client, "app/first")));
      putObject(client, "app/second");
      assertForbidden(
          () -> client.deleteObject(request -> request.bucket(BUCKET).key("app/second")));
      assertThat(cluster.runCommand("key", "list").requireSuccess())
          .containsPattern("app +upload\\+PutObjectTagging +photos +app/");
      assertThat(
              cluster
                  .runCommand("key", "grant", "app", "--bucket", BUCKET, "--actions", "Put")
                  .errors())
          .contains("action=Put is not one of");

      cluster.runCommand("key", "revoke", "app", "--bucket", BUCKET).requireSuccess();
      await()
          .atMost(REVOCATION_BOUND)
          .untilAsserted(() -> assertForbidden(() -> readObject(client)));
    }
    assertThat(cluster.runCommand("audit", "--category", "key").requireSuccess())
        .containsPattern(
            "Z +operator=\\S+@\\S+ +RevokeGrant +"
                + key.get("id").asString()
                + " +rights=read bucket=photos")
        .doesNotContain("CreateBucket", key.get("secret").asString());
    assertThat(
            cluster
                .runCommand("audit", "--json")
                .requireSuccess()
                .lines()
                .map(Json.MAPPER::readTree))
        .filteredOn(record -> record.get("target").asString().equals(BUCKET))
        .extracting(
            record -> record.get("action").asString() + " " + record.get("actor").asString())
        .containsExactly(
            "CreateBucket accessKeyId="
                + cluster.readEnvironment().get("AWS_ACCESS_KEY_ID")
                + " client=127.0.0.1");
  }

  @Test
  void pausedGatewayLearnsDeletionFromStorageNodes() throws InterruptedException, IOException {
    JsonNode deletedKey = createKey("deleted");
    JsonNode keptKey = createKey("kept");
    try (S3Client deleted = createClient(deletedKey);
        S3Client kept = createClient(keptKey)) {
      assertThat(readObject(deleted)).isEqualTo("content");
      NodeRow gateway = cluster.getNode("gateway-2");
      LocalCluster.sendSignal("STOP", gateway);
      try {
        cluster.runCommand("key", "delete", "deleted").requireSuccess();
        LocalCluster.stopNodes(
            "KILL",
            cluster.getStatus().nodes().stream()
                .filter(node -> node.role().equals("coordinator"))
                .toList());
        Thread.sleep(REVOCATION_BOUND);
      } finally {
        LocalCluster.sendSignal("CONT", gateway);
      }
      assertForbidden(() -> readObject(deleted));
      assertThat(readObject(kept)).isEqualTo("content");
      assertThat(readObject(admin)).isEqualTo("content");
    } finally {
      cluster.startMissingNodes();
    }
    for (NodeRow node : cluster.getStatus().nodes()) {
      assertThat(Files.readString(Path.of(node.logFile())))
          .doesNotContain(keptKey.get("secret").asString());
    }
  }

  @Test
  void countsObjectsAndBytes() {
    admin.createBucket(request -> request.bucket("counted"));
    for (int size : List.of(0, 24, 102_376)) {
      admin.putObject(
          request -> request.bucket("counted").key("size" + size),
          RequestBody.fromBytes(new byte[size]));
    }
    JsonNode info =
        Json.MAPPER.readTree(
            cluster.runCommand("bucket", "info", "counted", "--json").requireSuccess());
    assertThat(info.get("objectCount").asLong()).isEqualTo(3);
    assertThat(info.get("objectBytes").asLong()).isEqualTo(102_400);
    assertThat(cluster.runCommand("bucket", "list").requireSuccess())
        .containsPattern("counted +\\S+ +3 +100.0 KiB");
    assertThat(cluster.runCommand("bucket", "info", "missing").errors())
        .contains("No bucket is named missing");
  }

  @Test
  void listsBackgroundTasksAndChangesTheirRates() throws IOException {
    assertThat(
            cluster
                .runCommand("task", "set-rate", "repair", "96MiB", "--node=storage-2")
                .requireSuccess())
        .hasLineCount(2);

    assertThat(cluster.runCommand("task", "list", "--all").requireSuccess())
        .containsPattern("storage-1 +repair +0 blobs +128.0 MiB/s")
        .containsPattern("storage-2 +repair +0 blobs +96.0 MiB/s")
        .containsPattern("storage-3 +scrub.* 32.0 MiB/s")
        .containsPattern("lifecycle-1 +\\d+ buckets");
    assertThat(cluster.runCommand("task", "set-rate", "gossip", "1MiB").errors())
        .contains("No task named gossip has a rate");
    assertThat(cluster.runCommand("task", "set-rate", "repair", "1KiB").errors())
        .contains("at least 64.0 KiB");
    assertThat(cluster.runCommand("task", "list", "--node=missing").errors())
        .contains("No storage node is named missing");
  }

  @Test
  void statusPageReportsGroupsAndHotPrefixes() throws IOException {
    Process page =
        Launcher.createProcess(List.of("status-page", "--data-dir=" + directory)).start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI url = URI.create(page.inputReader(UTF_8).readLine());
      HttpRequest request =
          HttpRequest.newBuilder(url.resolve("/snapshot"))
              .header("Authorization", "Bearer " + url.getFragment())
              .build();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            IntStream.range(0, 100).forEach(_ -> readObject(admin));
            JsonNode snapshot =
                Json.MAPPER.readTree(
                    http.send(request, HttpResponse.BodyHandlers.ofString()).body());
            assertThat(snapshot.get("groups").findValuesAsString("state"))
                .containsExactly("open", "open", "open");
            assertThat(snapshot.get("gateways").findValuesAsString("prefix"))
                .contains("photos/shared/");
            assertThat(snapshot.get("users").findValuesAsString("accessKeyId")).isNotEmpty();
            assertThat(snapshot.findValues("hitCount")).anyMatch(count -> count.asLong() > 0);
          });
    } finally {
      page.destroyForcibly();
    }
  }

  @Test
  void monitoringFilesUseOnlyExistingMetrics() throws IOException {
    Pattern metricName = Pattern.compile("tessera_\\w+");
    Set<String> exported =
        cluster.getStatus().nodes().stream()
            .flatMap(
                node -> metricName.matcher(LocalCluster.fetchText(node.metricsUrl())).results())
            .map(MatchResult::group)
            .collect(Collectors.toSet());
    for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
      assertThat(
              metricName
                  .matcher(Files.readString(Path.of("../monitoring", file)))
                  .results()
                  .map(MatchResult::group))
          .isNotEmpty()
          .isSubsetOf(exported);
    }
  }

  private static JsonNode createKey(String name) {
    return Json.MAPPER.readTree(
        cluster
            .runCommand("key", "create", name, "--bucket", BUCKET, "--permission", "read", "--json")
            .requireSuccess());
  }

  private static S3Client createClient(JsonNode key) {
    return cluster
        .createClientBuilder(1)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(key.get("id").asString(), key.get("secret").asString())))
        .build();
  }

  private static void putObject(S3Client client, String key) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString("content"));
  }

  private static String readObject(S3Client client) {
    return client
        .getObjectAsBytes(request -> request.bucket(BUCKET).key("shared/first"))
        .asUtf8String();
  }

  private static void assertForbidden(Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            S3Exception.class, failure -> assertThat(failure.statusCode()).isEqualTo(403));
  }
}
