package dev.tessera.gateway.metadata.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts a gateway's polls and heartbeats in virtual time. It calls each of 24 leaders twice a
 * second, and its own loop delays the responses, but not those to polls and heartbeats.
 */
class PollTrafficTest implements RpcClient {
  private static final int GROUP_COUNT = 24;
  private static final int MEASURED_SECONDS = 10;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private int meanLatencyMillis;
  private int pollCount;
  private int heartbeatCount;

  @ParameterizedTest
  @CsvSource({"5, 16, 0", "300, 20, 110", "1500, 130, 170"})
  void sendsFewPollsAndHeartbeatsAtAnyLatency(
      int latencyMillis, int maxPollsPerSecond, int maxHeartbeatsPerSecond) {
    meanLatencyMillis = latencyMillis;
    HeartbeatDetector detector = new HeartbeatDetector(scheduler, this);
    RpcClient client = detector.monitorClient(this);
    ClusterMap map = createMap();
    GroupDirectory directory =
        new GroupDirectory(scheduler, client, () -> map, () -> completedFuture(Empty.INSTANCE));
    GroupCalls calls =
        new GroupCalls(
            BatchLoop.createLocal(scheduler, FixedBatchPolicy.IDLE, new SimpleMeterRegistry()),
            client,
            directory);
    detector.start();
    directory.start();
    for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
      EpochRecord record = createRecord(groupId);
      MetadataRpc.GroupEpoch request = new MetadataRpc.GroupEpoch(groupId, 1);
      scheduler.scheduleRepeating(
          488 + groupId,
          () ->
              calls.callInTerm(
                  request.groupId(),
                  record,
                  record.leader(),
                  MetadataRpc.REPORT_CORRUPT_WITNESS,
                  request));
    }
    scheduler.advanceClock(15_000);
    pollCount = 0;
    heartbeatCount = 0;

    scheduler.advanceClock(1_000 * MEASURED_SECONDS);

    assertThat(pollCount / MEASURED_SECONDS).isBetween(16, maxPollsPerSecond);
    assertThat(heartbeatCount / MEASURED_SECONDS).isLessThanOrEqualTo(maxHeartbeatsPerSecond);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<Object> response = new CompletableFuture<>();
    if (method.equals(MetadataRpc.DESCRIBE_GROUPS)) {
      pollCount++;
      scheduler.schedule(2, () -> response.complete(describeGroups(Integer.parseInt(address))));
    } else if (method.equals(HeartbeatDetector.HEARTBEAT)) {
      heartbeatCount++;
      scheduler.schedule(2, () -> response.complete(Empty.INSTANCE));
    } else {
      scheduler.schedule(
          random.nextInt(1, 2 * meanLatencyMillis), () -> response.complete(Empty.INSTANCE));
    }
    return (CompletableFuture<R>) response;
  }

  private MetadataRpc.GroupStatuses describeGroups(int nodeId) {
    long nowMillis = scheduler.getMillis();
    return new MetadataRpc.GroupStatuses(
        listCell(nodeId).stream()
            .map(node ->
                new GroupStatus(
                    node.id(),
                    createRecord(node.id()),
                    1,
                    nowMillis,
                    true,
                    true,
                    List.of(),
                    false,
                    0,
                    0,
                    0))
            .toList(),
        nowMillis);
  }

  private static ClusterMap createMap() {
    return new ClusterMap(
        1,
        List.of(),
        IntStream.rangeClosed(1, GROUP_COUNT)
            .mapToObj(id -> new GroupPlacement(id, listCell(id), List.of(), listCell(id), 0))
            .toList(),
        List.of());
  }

  /** Each node leads the group with its ID. */
  private static EpochRecord createRecord(int groupId) {
    return new EpochRecord(
        1, false, 1, createNode(groupId), List.of(), MockGroup.RECORD.witness(), listCell(groupId));
  }

  private static List<NodeRef> listCell(int nodeId) {
    int firstId = nodeId - (nodeId - 1) % 3;
    return IntStream.range(firstId, firstId + 3).mapToObj(PollTrafficTest::createNode).toList();
  }

  private static NodeRef createNode(int nodeId) {
    return new NodeRef(nodeId, Integer.toString(nodeId));
  }
}
