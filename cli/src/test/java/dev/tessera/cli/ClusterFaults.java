package dev.tessera.cli;

import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.launcher.ClusterProbe;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;

/** The faults under which the tests with an exact model run, and clients that outlast them. */
record ClusterFaults(LocalCluster cluster) {
  static final int MAX_ATTEMPTS = 200;

  S3Client createRetryingClient(int gatewayIndex) {
    return cluster
        .createClientBuilder(gatewayIndex)
        .overrideConfiguration(settings ->
            settings.retryStrategy(
                AwsRetryStrategy.standardRetryStrategy().toBuilder()
                    .maxAttempts(MAX_ATTEMPTS)
                    .circuitBreakerEnabled(false)
                    .backoffStrategy(BackoffStrategy.fixedDelay(Duration.ofMillis(200)))
                    .build()))
        .build();
  }

  void pauseAndKillNodes() throws InterruptedException {
    for (String role : List.of("storage", "witness")) {
      List<NodeRow> nodes =
          cluster.getStatus().nodes().stream().filter(node -> node.role().equals(role)).toList();
      LocalCluster.sendSignal("STOP", nodes.getLast());
      Thread.sleep(2_000);
      LocalCluster.sendSignal("CONT", nodes.getLast());
      Thread.sleep(2_000);
      LocalCluster.stopNodes("KILL", List.of(nodes.getFirst()));
      Thread.sleep(2_000);
      cluster.startMissingNodes();
    }
  }

  /**
   * Moves the prefixes {@code u/N/}. Returns the number of moves that a source has acknowledged.
   */
  int movePrefixesUntil(String bucket, int prefixCount, AtomicBoolean isStopped) {
    Random random = new Random(1);
    int moveCount = 0;
    try (ClusterProbe probe = createProbe()) {
      long bucketId = probe.getAdmin().fetchState().join().buckets().get(bucket).id();
      while (!isStopped.get()) {
        KeyRange range =
            KeyRange.ofPrefix(ObjectKey.of(bucketId, "u/" + random.nextInt(prefixCount) + "/"));
        Map<Integer, List<GroupStatus>> groups = probe.describeGroups().join();
        List<Integer> groupIds = List.copyOf(groups.keySet());
        for (int groupId : groupIds) {
          EpochRecord record = ClusterProbe.findNewestRecord(groups.get(groupId));
          if (record.ownsRange(range)) {
            MoveRpc.MoveRequest request =
                new MoveRpc.MoveRequest(
                    groupId, range, groupIds.get(random.nextInt(groupIds.size())));
            moveCount +=
                probe
                    .getLoop()
                    .call(record.leader().address(), MoveRpc.MOVE_RANGE, request, 5_000)
                    .handle((_, failure) -> failure == null ? 1 : 0)
                    .join();
          }
        }
        Thread.sleep(300);
      }
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
    return moveCount;
  }

  private ClusterProbe createProbe() throws IOException {
    ClusterDirectory files = new ClusterDirectory(cluster.getDirectory());
    return new ClusterProbe(files.readLayout(), files.readCredentials());
  }
}
