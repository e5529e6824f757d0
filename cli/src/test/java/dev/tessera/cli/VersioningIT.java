package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Versions, object lock and lifecycle rules on a cluster that loses a storage node. */
class VersioningIT {
  private static final String BUCKET = "backups";

  @TempDir Path directory;

  @Test
  void keepsVersionsAndLocksAndAppliesRulesAfterAStorageNodeIsKilled() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(directory);
        S3Client admin = cluster.createClient(0);
        S3Client other = cluster.createClient(1)) {
      admin.createBucket(request -> request.bucket(BUCKET).objectLockEnabledForBucket(true));
      byte[] original = S3ClusterIT.generateBytes(100_000);
      Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
      String lockedId =
          other
              .putObject(
                  request ->
                      request
                          .bucket(BUCKET)
                          .key("key")
                          .objectLockMode("COMPLIANCE")
                          .objectLockRetainUntilDate(tomorrow),
                  RequestBody.fromBytes(original))
              .versionId();
      String secondId =
          other
              .putObject(
                  request -> request.bucket(BUCKET).key("key"), RequestBody.fromString("second"))
              .versionId();
      assertThat(readVersion(other, secondId)).asString().isEqualTo("second");

      LocalCluster.stopNodes("KILL", List.of(findBusiestNode(cluster)));
      admin.deleteObject(request -> request.bucket(BUCKET).key("key").versionId(secondId));
      assertThatThrownBy(() -> readVersion(other, secondId))
          .isInstanceOfSatisfying(
              S3Exception.class, error -> assertThat(error.statusCode()).isEqualTo(404));
      assertThatThrownBy(() ->
              admin.deleteObject(request ->
                  request
                      .bucket(BUCKET)
                      .key("key")
                      .versionId(lockedId)
                      .bypassGovernanceRetention(true)))
          .isInstanceOfSatisfying(
              S3Exception.class, error -> assertThat(error.statusCode()).isEqualTo(403));

      LifecycleRule rule =
          LifecycleRule.builder()
              .status("Enabled")
              .filter(filter -> filter.prefix("k"))
              .expiration(expiration -> expiration.date(Instant.parse("2020-01-01T00:00:00Z")))
              .build();
      admin.putBucketLifecycleConfiguration(request ->
          request
              .bucket(BUCKET)
              .lifecycleConfiguration(configuration -> configuration.rules(rule)));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> other.listObjectsV2(request -> request.bucket(BUCKET)).contents().isEmpty());

      assertThat(other.listObjectVersions(request -> request.bucket(BUCKET)).versions())
          .extracting(ObjectVersion::versionId)
          .containsExactly(lockedId);
      assertThat(readVersion(other, lockedId)).isEqualTo(original);
      assertThat(cluster.runCommand("audit").requireSuccess())
          .contains("PutBucketLifecycleConfiguration")
          .containsPattern("DeleteObjectRejected +" + BUCKET + "/key .*versionId=" + lockedId);
    }
  }

  /** Returns the storage node that has led the most epochs. */
  private static NodeRow findBusiestNode(LocalCluster cluster) {
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.name().startsWith("storage"))
        .max(
            Comparator.comparingDouble(
                node -> LocalCluster.readMetric(node, "tessera_epoch_changes_total")))
        .orElseThrow();
  }

  private static byte[] readVersion(S3Client client, String versionId) {
    return client
        .getObjectAsBytes(request -> request.bucket(BUCKET).key("key").versionId(versionId))
        .asByteArray();
  }
}
