package dev.tessera.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Runs the commands of docs/migration.md between two buckets. */
class MigrationIT {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

  @TempDir Path directory;
  @AutoClose LocalCluster cluster;
  @AutoClose S3Client client;
  private List<String> steps;

  @BeforeEach
  void startCluster() throws IOException {
    Programs.assumeWorking("rclone", "version");
    Programs.assumeWorking("aws", "--version");
    Programs.assumeWorking("jq", "--version");
    cluster = LocalCluster.start(directory.resolve("cluster"));
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket("source"));
    String manual = Files.readString(Path.of("../docs/migration.md"));
    steps = SHELL_BLOCK.matcher(manual).results().map(block -> block.group(1)).toList();
  }

  @Test
  void copiesEveryObjectOrFailsItsCheck() {
    List<String> keys = List.of("a.jpg", "cafe\u0301.jpg", "caf\u00e9.jpg", "trip", "trip/1.jpg");
    keys.forEach(key -> putSource(key, "ana"));

    runStep(steps.getFirst()).requireSuccess();
    putSource("a.jpg", "bob");
    String lastSteps = String.join("", steps.subList(1, steps.size()));
    runStep(lastSteps).requireSuccess();

    assertThat(client.listObjectsV2(request -> request.bucket("photos")).contents())
        .extracting(S3Object::key)
        .isEqualTo(keys);
    assertThat(client.headObject(request -> request.bucket("photos").key("a.jpg")).metadata())
        .containsEntry("owner", "bob");

    putSource("/b.jpg", "ana");
    Launcher.Result incomplete = runStep(lastSteps);
    assertThat(incomplete.exitStatus()).isNotZero();
    assertThat(incomplete.output() + incomplete.errors()).contains("/b.jpg");

    // A copy by hand, of the same size as the source's "/b.jpg".
    putCopy("/b.jpg", "oldest");
    Launcher.Result outdated = runStep(lastSteps);
    assertThat(outdated.exitStatus()).isNotZero();
    assertThat(outdated.output()).contains("differs: /b.jpg");
    putCopy("/b.jpg", "/b.jpg");
    runStep(lastSteps).requireSuccess();
  }

  @Test
  void repeatedBackupCopiesMetadataThatChangedDaysAgo() {
    putSource("a.jpg", "ana");
    runStep(steps.getFirst() + steps.get(1)).requireSuccess();
    putSource("a.jpg", "bob");

    runStep((steps.getFirst() + steps.get(1)).replace("yesterday", "'6 days'")).requireSuccess();

    assertThat(client.headObject(request -> request.bucket("photos").key("a.jpg")).metadata())
        .containsEntry("owner", "bob");
  }

  @Test
  void checkNamesMetadataThatRcloneDropped() {
    putSource("trip", "ana");
    client.putObject(
        request ->
            request
                .bucket("source")
                .key("trip/a b.jpg")
                .metadata(Map.of("tier", "gold", "owner", "ana")),
        RequestBody.fromString("content"));

    Launcher.Result incomplete =
        runStep(steps.stream().filter(step -> !step.contains("copy-object")).collect(joining()));

    assertThat(incomplete.exitStatus()).isNotZero();
    assertThat(incomplete.output().lines())
        .containsExactly("missing: trip/a%20b.jpg X-Amz-Meta-Tier: gold");
  }

  @Test
  void copiesMetadataWhoseNameRcloneReserves() {
    String key = "trip/caf\u00e9 a+b%20\\n.jpg";
    Map<String, String> metadata =
        Map.of(
            "tier",
            "gold",
            "mtime",
            "noon",
            "btime",
            "dawn",
            "content-type",
            "photo",
            "owner",
            "ana");
    client.putObject(
        request -> request.bucket("source").key(key).metadata(metadata).contentType("image/jpeg"),
        RequestBody.fromString("content"));

    runStep(String.join("", steps)).requireSuccess();

    HeadObjectResponse copy = client.headObject(request -> request.bucket("photos").key(key));
    assertThat(copy.metadata()).isEqualTo(metadata);
    assertThat(copy.contentType()).isEqualTo("image/jpeg");
  }

  private void putCopy(String key, String content) {
    client.putObject(request -> request.bucket("photos").key(key), RequestBody.fromString(content));
  }

  private void putSource(String key, String owner) {
    client.putObject(
        request -> request.bucket("source").key(key).metadata(Map.of("owner", owner)),
        RequestBody.fromString(key));
  }

  private Launcher.Result runStep(String commands) {
    Map<String, String> environment = cluster.readEnvironment();
    String endpoint = environment.get("AWS_ENDPOINT_URL");
    String script =
        commands
            .replace("old:photos", "old:source")
            .replaceAll("--bucket photos(.*--profile old)", "--bucket source$1")
            .replaceAll("--profile \\w+ --endpoint-url \\S+", "--endpoint-url " + endpoint);
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-ec", script).directory(directory.toFile());
    builder.environment().remove("AWS_CA_BUNDLE"); // With it, rclone 1.60 fails to start.
    builder.environment().putAll(environment);
    // Within one remote, rclone would copy on the server.
    for (String prefix : List.of("RCLONE_CONFIG_OLD_", "RCLONE_CONFIG_TESSERA_")) {
      Map.of("TYPE", "s3", "PROVIDER", "Other", "ENV_AUTH", "true", "ENDPOINT", endpoint)
          .forEach((name, value) -> builder.environment().put(prefix + name, value));
    }
    return Launcher.runProcess(builder);
  }
}
