package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Runs the commands of "Migrating from another store" in docs/operations.md between two buckets.
 */
class MigrationIT {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

  @TempDir Path directory;
  @AutoClose LocalCluster cluster;
  @AutoClose S3Client client;

  @Test
  void copiesEveryObjectOrFailsItsCheck() throws IOException {
    Programs.assumeWorking("rclone", "version");
    Programs.assumeWorking("aws", "--version");
    Programs.assumeWorking("jq", "--version");
    cluster = LocalCluster.start(directory.resolve("cluster"));
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket("source"));
    List<String> keys = List.of("a.jpg", "cafe\u0301.jpg", "caf\u00e9.jpg", "trip", "trip/1.jpg");
    keys.forEach(key -> putSource(key, "ana"));
    String manual = Files.readString(Path.of("../docs/operations.md"));
    List<String> steps =
        SHELL_BLOCK
            .matcher(manual.substring(manual.indexOf("## Migrating from another store")))
            .results()
            .map(block -> block.group(1))
            .toList();

    runStep(steps.getFirst() + "echo $start_date >start-date").requireSuccess();
    putSource("a.jpg", "bob");
    String lastSteps =
        "start_date=$(<start-date)\n" + String.join("", steps.subList(1, steps.size()));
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
            .replace("old:photos", "tessera:source")
            .replaceAll("--bucket photos(.*--profile old)", "--bucket source$1")
            .replaceAll("--profile \\w+ --endpoint-url \\S+", "--endpoint-url " + endpoint);
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-ec", script).directory(directory.toFile());
    builder.environment().remove("AWS_CA_BUNDLE"); // With it, rclone 1.60 fails to start.
    builder.environment().putAll(environment);
    builder
        .environment()
        .putAll(
            Map.of(
                "RCLONE_CONFIG_TESSERA_TYPE", "s3",
                "RCLONE_CONFIG_TESSERA_PROVIDER", "Other",
                "RCLONE_CONFIG_TESSERA_ENV_AUTH", "true",
                "RCLONE_CONFIG_TESSERA_ENDPOINT", endpoint));
    return Launcher.runProcess(builder);
  }
}
