package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.command.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import tools.jackson.databind.JsonNode;

class NotificationsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PREFIX_COUNT = 4;
  private static final String ALL_EVENTS =
      "--events=s3:ObjectCreated:*,s3:ObjectRemoved:*,s3:ObjectTagging:*,s3:LifecycleExpiration:*";

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  @AutoClose static S3Client s3;
  @AutoClose static S3Client secondS3;
  static ClusterFaults faults;

  @AutoClose final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory);
    faults = new ClusterFaults(cluster);
    s3 = faults.createRetryingClient(0);
    secondS3 = faults.createRetryingClient(1);
  }

  private static String runCommand(String... arguments) {
    return cluster.runCommand(arguments).requireSuccess();
  }

  private static long countEvents(Map<String, List<String>> eventsByKey) {
    return eventsByKey.values().stream().mapToLong(List::size).sum();
  }

  private static JsonNode describeWebhook(String name) {
    return Json.MAPPER
        .readTree(runCommand("webhook", "list", "--json"))
        .valueStream()
        .filter(webhook -> webhook.get("name").asString().equals(name))
        .findAny()
        .orElseThrow();
  }

  @Test
  void matchesAnExactModelThroughFaultsAndMovesBesideAHangingReceiver() throws Exception {
    try (TestReceiver receiver = new TestReceiver(TestReceiver.Mode.UNRELIABLE);
        TestReceiver hanging = new TestReceiver(TestReceiver.Mode.HANGING)) {
      runCommand("webhook", "add", "model", receiver.getUrl(), "--batch-size=7");
      runCommand("webhook", "add", "hanging", hanging.getUrl(), "--max-backlog=20");
      List<EventModel> models = new ArrayList<>();
      for (String bucket : List.of("plain", "versioned")) {
        s3.createBucket(request -> request.bucket(bucket));
        runCommand("bucket", "notifications", bucket, "--add=model", ALL_EVENTS);
        runCommand("bucket", "notifications", bucket, "--add=hanging", ALL_EVENTS, "--prefix=u/");
        for (int index = 0; index < PREFIX_COUNT; index++) {
          models.add(
              new EventModel(
                  bucket,
                  "u/" + index + "/" + bucket,
                  bucket.equals("versioned"),
                  List.of(s3, secondS3)));
        }
      }
      s3.putBucketVersioning(request ->
          request
              .bucket("versioned")
              .versioningConfiguration(versioning -> versioning.status("Enabled")));

      writeDuringFaults(models);

      Map<String, List<String>> expected = new TreeMap<>();
      models.forEach(model -> expected.putAll(model.eventsByKey));
      await()
          .atMost(TIMEOUT)
          .until(() -> countEvents(receiver.describeEvents()) >= countEvents(expected));
      await()
          .atMost(TIMEOUT)
          .until(() -> describeWebhook("model").get("backlogCount").asLong() == 0);
      assertThat(receiver.describeEvents()).isEqualTo(expected);

      assertThat(describeWebhook("hanging").get("backlogCount").asLong()).isPositive();
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.sumMetric("tessera_webhook_unreported_drops") > 0);
      hanging.mode = TestReceiver.Mode.WORKING;
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(countEvents(hanging.describeEvents()) + hanging.countReportedDrops())
                  .isEqualTo(countEvents(expected)));
    }
  }

  private void writeDuringFaults(List<EventModel> models) throws InterruptedException {
    AtomicBoolean isStopped = new AtomicBoolean();
    List<CompletableFuture<Void>> writers =
        models.stream()
            .map(model ->
                CompletableFuture.runAsync(
                    () -> {
                      while (!isStopped.get()) {
                        model.writeOnce();
                      }
                    },
                    threads))
            .toList();
    List<CompletableFuture<Integer>> moveCounts =
        Stream.of("plain", "versioned")
            .map(bucket ->
                CompletableFuture.supplyAsync(
                    () -> faults.movePrefixesUntil(bucket, PREFIX_COUNT, isStopped), threads))
            .toList();
    try {
      faults.pauseAndKillNodes();
    } finally {
      isStopped.set(true);
    }
    writers.forEach(CompletableFuture::join);
    assertThat(moveCounts).allMatch(count -> count.join() > 0);
  }

  @Test
  void dropsExpiredEventsAndDeliversTheLaterOnesToANewUrl() throws IOException {
    try (TestReceiver hanging = new TestReceiver(TestReceiver.Mode.HANGING);
        TestReceiver receiver = new TestReceiver(TestReceiver.Mode.WORKING)) {
      s3.createBucket(request -> request.bucket("expiring"));
      assertThat(
              cluster
                  .runCommand("bucket", "notifications", "expiring", "--add=moved", ALL_EVENTS)
                  .toString())
          .contains("webhook=moved is not registered");
      runCommand("webhook", "add", "moved", hanging.getUrl(), "--retention=1s");
      runCommand(
          "bucket",
          "notifications",
          "expiring",
          "--add=moved",
          ALL_EVENTS,
          "--suffix=.jpg",
          "--id=photos");
      for (String key : List.of("a.jpg", "a.txt")) {
        s3.putObject(request -> request.bucket("expiring").key(key), RequestBody.empty());
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> describeWebhook("moved").get("backlogCount").asLong() == 0);

      runCommand(
          "webhook",
          "update",
          "moved",
          "--url=" + receiver.getUrl(),
          "--retention=1h",
          "--rotate-secret");
      hanging.mode = TestReceiver.Mode.WORKING;
      await().atMost(TIMEOUT).until(() -> receiver.countReportedDrops() == 1);
      LifecycleRule rule =
          LifecycleRule.builder()
              .status("Enabled")
              .filter(_ -> {})
              .expiration(expiration -> expiration.date(Instant.parse("2020-01-01T00:00:00Z")))
              .build();
      s3.putBucketLifecycleConfiguration(
          request -> request.bucket("expiring").lifecycleConfiguration(rules -> rules.rules(rule)));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(receiver.describeEvents())
                  .isEqualTo(Map.of("a.jpg", List.of("LifecycleExpiration:Delete - -"))));
      assertThat(runCommand("bucket", "notifications", "expiring", "--remove=photos"))
          .contains("no notification rules");
      runCommand("webhook", "remove", "moved");
    }
  }
}
