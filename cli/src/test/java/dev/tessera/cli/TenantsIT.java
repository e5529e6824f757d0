package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.cli.endpoint.TargetEnvironment;
import dev.tessera.cli.tenant.TenantClient;
import dev.tessera.command.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

class TenantsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  static ClusterFaults faults;
  @AutoClose static S3Client s3;
  @AutoClose static S3Client secondS3;
  @AutoClose final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory);
    faults = new ClusterFaults(cluster);
    s3 = faults.createRetryingClient(0);
    secondS3 = faults.createRetryingClient(1);
  }

  /** Its requests go to all gateways. */
  private static TenantClient createTenantClient(String bucket) {
    return new TenantClient(
        TargetEnvironment.read(directory).createTarget(bucket), ClusterFaults.MAX_ATTEMPTS);
  }

  private static String runBucketCommand(String... arguments) {
    return cluster
        .runCommand(Stream.concat(Stream.of("bucket"), Stream.of(arguments)).toArray(String[]::new))
        .requireSuccess();
  }

  private static void putObject(String bucket, String key, int size) {
    s3.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromBytes(new byte[size]));
  }

  @Test
  void matchesAnExactModelThroughCountingFaultsAndMoves() throws Exception {
    s3.createBucket(request -> request.bucket("model"));
    s3.putBucketVersioning(request ->
        request
            .bucket("model")
            .versioningConfiguration(versioning -> versioning.status("Enabled")));
    runBucketCommand("split", "model", "--at=u/1/5", "--at=u/4/2");
    List<TenantModel> models =
        IntStream.range(0, 6)
            .mapToObj(index -> new TenantModel("model", "u/" + index + "/", List.of(s3, secondS3)))
            .toList();
    models.forEach(model -> IntStream.range(0, 25).forEach(_ -> model.writeOnce()));
    AtomicBoolean isCounted = new AtomicBoolean();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (TenantClient client = createTenantClient("model")) {
      List<CompletableFuture<Void>> writers =
          models.stream()
              .map(model ->
                  CompletableFuture.runAsync(
                      () -> {
                        while (!isStopped.get()) {
                          model.writeOnce();
                          if (isCounted.get()) {
                            model.checkState(client);
                          }
                        }
                      },
                      threads))
              .toList();
      CompletableFuture<Integer> moveCount;
      try {
        runBucketCommand(
            "tenants",
            "model",
            "--depth=2",
            "--default-quota=" + TenantModel.QUOTA_BYTES,
            "--wait");
        isCounted.set(true);
        moveCount =
            CompletableFuture.supplyAsync(
                () -> faults.movePrefixesUntil("model", 6, isStopped), threads);
        faults.pauseAndKillNodes();
      } finally {
        isStopped.set(true);
      }
      writers.forEach(CompletableFuture::join);

      assertThat(moveCount.join()).isPositive();
      assertThat(models.stream().mapToInt(model -> model.refusalCount).sum()).isPositive();
      assertThat(client.listUsage("", "").entries())
          .isEqualTo(models.stream().map(TenantModel::computeUsage).toList());
    }
  }

  @Test
  void storesExactlyTheQuotaOfRacingUploads() {
    s3.createBucket(request -> request.bucket("race"));
    runBucketCommand("tenants", "race", "--depth=1");
    runBucketCommand("quota", "race", "alice/", "3MB");

    List<CompletableFuture<String>> results =
        IntStream.range(0, 40)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> {
                      try {
                        (index % 2 == 0 ? s3 : secondS3)
                            .putObject(
                                request -> request.bucket("race").key("alice/" + index),
                                RequestBody.fromBytes(new byte[300_000]));
                        return "OK";
                      } catch (S3Exception failure) {
                        return failure.awsErrorDetails().errorCode();
                      }
                    },
                    threads))
            .toList();

    assertThat(
            results.stream()
                .collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting())))
        .isEqualTo(Map.of("OK", 10L, "QuotaExceeded", 30L));
    assertThat(runBucketCommand("usage", "race", "--json"))
        .contains("\"objectCount\":10,\"currentBytes\":3000000");
  }

  @Test
  void purgesDeletionsAndSplitsOnlyBetweenTenants() {
    s3.createBucket(request -> request.bucket("purged"));
    runBucketCommand("tenants", "purged", "--depth=1", "--deletion-retention=1s");
    Stream.of("alice/a", "alice/b").forEach(key -> putObject("purged", key, 1));
    List<String> lines = runBucketCommand("changes", "purged", "alice/").lines().toList();
    assertThat(lines).hasSize(3);
    String token = Json.MAPPER.readTree(lines.getLast()).get("nextToken").asString();
    assertThat(runBucketCommand("split", "purged", "--at=alice/b")).endsWith("from alice/");
    try (TenantClient client = createTenantClient("purged")) {
      assertThat(client.listChanges("alice/", token, 0).entries()).isEmpty();

      s3.deleteObject(request -> request.bucket("purged").key("alice/a"));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> client.listChanges("alice/", token, 0))
                  .hasMessageStartingWith("410"));
      assertThat(client.listChanges("alice/", "", 0).entries())
          .map(TenantClient.Change::key)
          .containsExactly("alice/b");
    }
  }

  @Test
  void runsTheExampleOfTheApplicationGuide() throws IOException {
    Programs.assumeWorking("python3", "-c", "import boto3");
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    ProcessBuilder example =
        new ProcessBuilder(
            "python3", "../docs/examples/photo_sync.py", "guide", Integer.toString(port));
    cluster
        .runCommand("webhook", "add", "thumbnails", "http://127.0.0.1:" + port + "/")
        .requireSuccess()
        .lines()
        .map(line -> line.split("=", 2))
        .forEach(pair -> example.environment().put(pair[0], pair[1]));
    example.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    example.environment().putAll(cluster.readEnvironment());
    example.environment().put("AWS_EC2_METADATA_DISABLED", "true");

    assertThat(Launcher.runProcess(example).requireSuccess())
        .contains("which use 600000 bytes", "created and deleted a thumbnail");
  }
}
