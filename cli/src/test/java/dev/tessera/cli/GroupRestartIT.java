package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Follows docs/recovery.md after the loss of two storage nodes, with a survivor that lags. */
class GroupRestartIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String BUCKET = CheckedWriter.BUCKET;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose LocalCluster cluster;
  @AutoClose S3Client client;

  @Test
  void restartsFromTheLastReplicaAndRejectsTheLostOnes() throws IOException {
    cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1", "--groups=2");
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket(BUCKET));
    putText("history/overwritten", "surviving");
    CheckedWriter writer = new CheckedWriter(1, () -> client);
    writer.awaitWrites(100);
    assertThat(writer.stopAndGetFailure()).isNull();
    assertThat(cluster.runCommand("group", "restart").requireSuccess())
        .contains("No metadata group needs a restart");

    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("storage-1")));
    putText("history/overwritten", "lost");
    putText("history/created", "lost");
    assertThat(getText("history/overwritten")).isEqualTo("lost");
    Instant lostDate = readDate("history/overwritten");
    assertThat(getText("history/created")).isEqualTo("lost");
    assertThat(listHistory()).hasSize(2);
    List<NodeRow> lostNodes = List.of(cluster.getNode("storage-2"), cluster.getNode("storage-3"));
    replaceNodes(lostNodes);

    Launcher.Result localStatus = cluster.runCommand("cluster", "status");
    assertThat(localStatus.exitStatus()).isEqualTo(1);
    assertThat(localStatus.output()).contains("Group 1 has no leader", "tessera group restart");
    Launcher.Result preview =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> cluster.runCommand("group", "restart"),
                result -> result.output().contains("Group 2 restarts from storage-1"));
    assertThat(preview.exitStatus()).isEqualTo(1);
    assertThat(preview.output())
        .containsPattern("storage-2 .* is declared lost")
        .contains("What may be lost");
    assertThat(cluster.runCommand("group", "restart", "--accept-data-loss=yes").exitStatus())
        .isEqualTo(1);
    Launcher.Result status = cluster.runCommand("status");
    assertThat(status.exitStatus()).isEqualTo(1);
    assertThat(status.output()).contains("tessera group restart").doesNotContain("draining");

    String confirmation =
        Pattern.compile("--accept-data-loss=\\w+")
            .matcher(preview.errors())
            .results()
            .findAny()
            .orElseThrow()
            .group();
    cluster.runCommand("group", "restart", confirmation).requireSuccess();
    await().atMost(TIMEOUT).until(() -> cluster.runCommand("status").exitStatus() == 0);
    cluster.runCommand("cluster", "status").requireSuccess();
    assertThat(cluster.runCommand("audit").requireSuccess().lines())
        .filteredOn(line -> line.contains("RestartGroup"))
        .hasSize(2);
    assertSurvivingHistory(writer);
    assertThat(isUnmodifiedSince(lostDate)).isFalse();
    await().atMost(TIMEOUT).until(() -> isUnmodifiedSince(readDate("history/overwritten")));
    CheckedWriter laterWriter = new CheckedWriter(2, () -> client);
    laterWriter.awaitWrites(50);

    // Together, the lost nodes are a majority of the configuration on their disks.
    cluster.startMissingNodes();
    for (NodeRow node : lostNodes) {
      assertThat(Files.readString(Path.of(node.logFile()))).contains("The node rejoins empty");
    }
    laterWriter.awaitWrites(50);
    assertThat(laterWriter.stopAndGetFailure()).isNull();

    // A new gateway has no cached bytes, so it reads the repaired copies.
    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("gateway-1")));
    cluster.startMissingNodes();
    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("storage-1")));
    assertSurvivingHistory(writer);
    laterWriter.verifyContents(client);
  }

  /** Starts the survivor and two new nodes, and ends {@code lostNodes} with their disks intact. */
  private void replaceNodes(List<NodeRow> lostNodes) {
    // The launcher leaves paused nodes alone, and times out because of them.
    lostNodes.forEach(node -> LocalCluster.sendSignal("STOP", node));
    cluster.runCommand(
        "cluster",
        "start",
        "--detach",
        "--cores=2",
        "--memory=4GiB",
        "--storage=5",
        "--timeout=1s");
    LocalCluster.stopNodes("KILL", lostNodes);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status").output())
                .containsPattern("storage-1 .* live")
                .containsPattern("storage-2 .* down")
                .containsPattern("storage-3 .* down")
                .containsPattern("storage-4 .* live")
                .containsPattern("storage-5 .* live"));
  }

  private void assertSurvivingHistory(CheckedWriter writer) {
    assertThat(getText("history/overwritten")).isEqualTo("surviving");
    assertThatThrownBy(() -> getText("history/created")).isInstanceOf(NoSuchKeyException.class);
    assertThat(listHistory()).containsExactly("history/overwritten");
    writer.verifyContents(client);
  }

  private void putText(String key, String text) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(text));
  }

  private String getText(String key) {
    return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asUtf8String();
  }

  private Instant readDate(String key) {
    return client.headObject(request -> request.bucket(BUCKET).key(key)).lastModified();
  }

  private boolean isUnmodifiedSince(Instant date) {
    try {
      client.headObject(
          request -> request.bucket(BUCKET).key("history/overwritten").ifUnmodifiedSince(date));
      return true;
    } catch (S3Exception failure) {
      assertThat(failure.statusCode()).isEqualTo(412);
      return false;
    }
  }

  private List<String> listHistory() {
    return client
        .listObjectsV2(request -> request.bucket(BUCKET).prefix("history/"))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }
}
