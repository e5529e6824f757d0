package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The AWS SDK with default settings, and the load generator, against one healthy cluster. */
class S3ClusterIT {
  static final String BUCKET = "photos";

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  @AutoClose static S3Client writer;
  @AutoClose static S3Client reader;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory.resolve("a cluster"));
    writer = cluster.createClient(0);
    reader = cluster.createClient(1);
    writer.createBucket(request -> request.bucket(BUCKET));
  }

  static byte[] generateBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  static byte[] readObject(String key) {
    return reader.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
  }

  static List<String> listKeys(String prefix) {
    return reader
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix).maxKeys(2))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  @Test
  void readsEachVersionThroughAnotherGateway() {
    String key = "versions/été 1+1.jpg";
    assertThatThrownBy(() -> readObject(key)).isInstanceOf(NoSuchKeyException.class);
    assertThat(listKeys("versions/")).isEmpty();
    for (int size : new int[] {0, 100, 4096, 300_000, 9_000_000}) {
      writer.putObject(
          request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(generateBytes(size)));
      assertThat(readObject(key)).isEqualTo(generateBytes(size));
      assertThat(listKeys("versions/")).containsExactly(key);
    }
    writer.deleteObject(request -> request.bucket(BUCKET).key(key));
    assertThatThrownBy(() -> readObject(key)).isInstanceOf(NoSuchKeyException.class);
    assertThat(listKeys("versions/")).isEmpty();
  }

  @Test
  void readsRangeAcrossUploadedParts() {
    int partSize = 5 << 20;
    byte[] content = generateBytes(partSize + 1000);
    String uploadId =
        writer.createMultipartUpload(request -> request.bucket(BUCKET).key("video")).uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (int number : new int[] {1, 2}) {
      byte[] part =
          Arrays.copyOfRange(
              content, (number - 1) * partSize, Math.min(content.length, number * partSize));
      String etag =
          writer
              .uploadPart(
                  request ->
                      request.bucket(BUCKET).key("video").uploadId(uploadId).partNumber(number),
                  RequestBody.fromBytes(part))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(etag).build());
    }
    reader.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("video")
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts)));
    assertThat(readObject("video")).isEqualTo(content);
    String range = "bytes=" + (partSize - 10) + "-" + (partSize + 9);
    assertThat(
            reader
                .getObjectAsBytes(request -> request.bucket(BUCKET).key("video").range(range))
                .asByteArray())
        .isEqualTo(Arrays.copyOfRange(content, partSize - 10, partSize + 10));
  }

  @Test
  void seesBucketChangesThroughAnotherGateway() {
    writer.createBucket(request -> request.bucket("temporary"));
    assertThat(reader.listObjectsV2(request -> request.bucket("temporary")).contents()).isEmpty();
    writer.deleteBucket(request -> request.bucket("temporary"));
    assertThatThrownBy(() -> reader.listObjectsV2(request -> request.bucket("temporary")))
        .isInstanceOf(NoSuchBucketException.class);
  }

  @Test
  void servesRepeatedReadsFromTheCache() {
    writer.putObject(
        request -> request.bucket(BUCKET).key("cached"), RequestBody.fromString("content"));
    double hitsBefore = cluster.sumMetric("tessera_cache_hits_total");
    for (int count = 0; count < 50; count++) {
      assertThat(readObject("cached")).asString(UTF_8).isEqualTo("content");
    }
    assertThat(cluster.sumMetric("tessera_cache_hits_total") - hitsBefore).isGreaterThan(25);
    assertThat(cluster.sumMetric("tessera_cache_misses_total")).isPositive();
    assertThat(cluster.sumMetric("tessera_metadata_reads_total")).isPositive();
    assertThat(cluster.sumMetric("tessera_epoch_changes_total")).isPositive();
  }

  @Test
  void passesTheCheckerOfTheLoadGenerator() {
    cluster
        .runCommand(
            "bench",
            "--objects=2000",
            "--rate=300",
            "--connections=32",
            "--warm-up=0",
            "--duration=5s",
            "--threads=1")
        .requireSuccess();
  }

  /** Each policy allows one prefix, so a request with another user's session would get 403. */
  @Test
  void servesTheLoadGeneratorWithASessionForEachUser() {
    String output =
        cluster
            .runCommand(
                "bench",
                "--objects=300",
                "--max-live-size=4MiB",
                "--sessions=500",
                "--missing=0.1",
                "--rate=200",
                "--connections=32",
                "--warm-up=0",
                "--duration=3s",
                "--threads=1",
                "--table")
            .requireSuccess();

    assertThat(output)
        .contains("| assume-role of main |", "| gateway | total |", "| read, typical |")
        .containsPattern("Failed; unsent; 503s \\|  \\| 0;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"noisy-listings", "noisy-denied-puts"})
  void servesTheLoadGeneratorBesideANoisyUser(String scenario) {
    String output =
        cluster
            .runCommand(
                "bench",
                "--scenario=" + scenario,
                "--scenario-connections=4",
                "--objects=200",
                "--rate=100",
                "--warm-up=0",
                "--duration=2s",
                "--threads=1")
            .requireSuccess();

    assertThat(output)
        .contains("At 100/s, control:")
        .containsPattern("noisy: [1-9]\\d* requests/s");
  }

  @Test
  void givesEachNoisyUserItsOwnDataSetInOneStateFile() {
    for (String scenario : List.of("noisy-hot-key", "noisy-listings")) {
      cluster
          .runCommand(
              "bench",
              "--scenario=" + scenario,
              "--scenario-connections=1",
              "--bucket=shared-state",
              "--state=" + directory.resolve("noisy.state"),
              "--objects=50",
              "--mix=get=1",
              "--rate=10",
              "--warm-up=0",
              "--duration=1s",
              "--threads=1")
          .requireSuccess();
    }

    // The main traffic and the listings have 50 keys each, and the hot key has its own.
    assertThat(reader.listObjectsV2(request -> request.bucket("shared-state")).keyCount())
        .isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(strings = {"partial-prefixes", "video-ranges", "metadata-copies"})
  void servesAShapeOfTheLoadGeneratorAndItsControl(String scenario) {
    String output =
        cluster
            .runCommand(
                "bench",
                "--scenario=" + scenario,
                "--no-main",
                "--objects=300",
                "--read-rate=200",
                "--multipart-size=9MiB",
                "--warm-up=0",
                "--duration=1s",
                "--threads=1")
            .requireSuccess();

    assertThat(output).contains(", control:").doesNotContainPattern("[1-9]\\d* failed");
  }

  @Test
  void reportsHealthOnEveryNode() {
    for (NodeRow node : cluster.getStatus().nodes()) {
      assertThat(LocalCluster.fetchText(node.metricsUrl().replace("/metrics", "/health/live")))
          .isEqualTo("live\n");
      assertThat(LocalCluster.fetchText(node.metricsUrl().replace("/metrics", "/health/ready")))
          .isEqualTo("ready\n");
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status").requireSuccess())
                .contains("healthy", "3 of 3 metadata groups", "storage-3"));
  }

  @Test
  void keepsSecretsOutOfLogsMetricsAndArguments() throws IOException {
    String secret = cluster.readEnvironment().get("AWS_SECRET_ACCESS_KEY");
    for (NodeRow node : cluster.getStatus().nodes()) {
      assertThat(Files.readString(Path.of(node.logFile()))).doesNotContain(secret);
      assertThat(LocalCluster.fetchText(node.metricsUrl())).doesNotContain(secret);
      assertThat(ProcessHandle.of(node.pid()).orElseThrow().info().commandLine().orElseThrow())
          .doesNotContain(secret);
    }
    assertThat(cluster.runCommand("status", "--json").output())
        .contains("storage-1")
        .doesNotContain(secret);
    for (String file : List.of("env", "cluster.json", "credentials.pem")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(cluster.getDirectory().resolve(file))))
          .isEqualTo("rw-------");
    }
  }
}
