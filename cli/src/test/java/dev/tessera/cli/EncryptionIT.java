package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.FileSearch;
import dev.tessera.gateway.encryption.MasterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/** SSE-S3 on a real cluster: the disks, a wrong master key, and a rotation. */
class EncryptionIT {
  private static final String BUCKET = "photos";
  private static final String SECRET = "a secret photo. ";
  private static final String PUBLIC = "a public photo. ";

  /** An inline object, one whose leader stores its blob, and one of several blobs. */
  private static final List<Integer> REPEAT_COUNTS = List.of(1, 500, 400_000);

  @Test
  void keepsPlaintextOffTheDisksAndRotatesItsKey(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, "--witnesses=1");
        S3Client first = cluster.createStrictClient(0);
        S3Client second = cluster.createStrictClient(1)) {
      first.createBucket(request -> request.bucket(BUCKET));
      putObject(second, "public", PUBLIC.repeat(500));
      first.putBucketEncryption(request ->
          request
              .bucket(BUCKET)
              .serverSideEncryptionConfiguration(configuration ->
                  configuration.rules(rule ->
                      rule.applyServerSideEncryptionByDefault(
                          method -> method.sseAlgorithm(ServerSideEncryption.AES256)))));
      REPEAT_COUNTS.forEach(count -> putObject(second, "key" + count, SECRET.repeat(count)));
      checkObjects(first);
      Path keyFile = directory.resolve("master-keys");
      String oldKeys = Files.readString(keyFile);
      assertThat(FileSearch.findTexts(directory, List.of(SECRET, PUBLIC))).containsOnlyKeys(PUBLIC);

      Files.writeString(keyFile, MasterKeys.generate().formatFile());
      await().until(() -> cluster.sumMetric("tessera_master_key_missing") == 2);
      assertThatThrownBy(() -> checkObjects(first)).hasMessageContaining("lacks the master key");
      assertThatThrownBy(() -> putObject(first, "new", SECRET))
          .hasMessageContaining("lacks the master key");
      assertThat(cluster.runCommand("master-key", "rotate").errors())
          .contains("The cluster uses the master key");

      Files.writeString(keyFile, oldKeys);
      Launcher.runTessera("master-key", "add", keyFile.toString()).requireSuccess();
      assertThat(cluster.runCommand("master-key", "rotate").requireSuccess())
          .contains("rewrapped 3 keys", "can be discarded");
      cluster.runCommand("master-key", "prune").requireSuccess();
      assertThat(MasterKeys.read(keyFile).keys()).hasSize(1);
      await()
          .until(() ->
              Files.readString(Path.of(cluster.getNode("gateway-1").logFile()))
                  .contains("ids=" + MasterKeys.formatIds(MasterKeys.read(keyFile).listIds())));
      checkObjects(first);
    }
  }

  private static void putObject(S3Client client, String key, String content) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content));
  }

  private static void checkObjects(S3Client client) {
    for (int count : REPEAT_COUNTS) {
      String content =
          client
              .getObjectAsBytes(request -> request.bucket(BUCKET).key("key" + count))
              .asUtf8String();
      assertThat(content.equals(SECRET.repeat(count))).as("count=%d", count).isTrue();
    }
  }
}
