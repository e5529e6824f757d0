package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.command.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

class BucketSplitIT {
  /** The balancer looks for empty ranges every 30 s, and for one in each group at a time. */
  private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(3);

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  @AutoClose static S3Client client;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory);
    client = cluster.createClient(0);
  }

  @Test
  void splitsABucketWithObjectsAndCanRunAgain() {
    client.createBucket(request -> request.bucket("full"));
    List<String> keys = IntStream.range(0, 16).mapToObj("u/%x/photo"::formatted).toList();
    keys.forEach(key ->
        client.putObject(request -> request.bucket("full").key(key), RequestBody.fromString(key)));

    String output = cluster.runCommand("bucket", "split", "full", "--prefix=u/").requireSuccess();

    assertThat(output.lines()).hasSize(3);
    assertThat(output).contains("from the start", "from u/55", "from u/aa");
    assertThat(countGroups("full")).isEqualTo(3);
    assertThat(client.listObjectsV2(request -> request.bucket("full")).contents())
        .map(S3Object::key)
        .isEqualTo(keys);
    assertThat(keys)
        .allMatch(key ->
            client
                .getObjectAsBytes(request -> request.bucket("full").key(key))
                .asUtf8String()
                .equals(key));
    assertThat(cluster.runCommand("bucket", "split", "full", "--prefix=u/").requireSuccess())
        .isEqualTo(output);
  }

  @Test
  void mergesEmptyRangesOnlyAfterTheirTime() {
    for (String bucket : List.of("kept", "expired")) {
      client.createBucket(request -> request.bucket(bucket));
    }
    cluster.runCommand("bucket", "split", "kept", "--at=m", "--at=c").requireSuccess();
    cluster.runCommand("bucket", "split", "expired", "--at=m", "--keep=0").requireSuccess();

    await()
        .atMost(MERGE_TIMEOUT)
        .pollInterval(Duration.ofSeconds(5))
        .until(() -> countGroups("expired") == 1);

    assertThat(countGroups("kept")).isEqualTo(3);
  }

  @Test
  void rejectsAMissingBucketAndMoreRangesThanGroups() {
    client.createBucket(request -> request.bucket("small"));

    assertThat(cluster.runCommand("bucket", "split", "missing").errors())
        .contains("No bucket is named missing");
    assertThat(cluster.runCommand("bucket", "split", "small", "--count=4").errors())
        .contains("groupCount=3");
    assertThat(countGroups("small")).isOne();
  }

  private static int countGroups(String bucket) {
    String report = cluster.runCommand("bucket", "info", bucket, "--json").requireSuccess();
    return Json.MAPPER.readTree(report).get("groupIds").size();
  }
}
