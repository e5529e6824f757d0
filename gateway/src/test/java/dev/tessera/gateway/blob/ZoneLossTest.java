package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One event loop writes 100 blobs/s to 768 mock nodes in three zones, in virtual time. */
class ZoneLossTest implements RpcClient {
  private static final int ZONE_SIZE = 256;
  private static final int VOLUME_COUNT = 3_072;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private ClusterMap map = createMap(ZONE_SIZE);
  private final HeartbeatDetector detector = new HeartbeatDetector(scheduler, this);
  private final BlobQueues queues =
      new BlobQueues(
          BatchLoop.createLocal(scheduler, FixedBatchPolicy.IDLE, metrics),
          detector.monitorClient(this),
          new SplittableRandom(1),
          new VolumeDirectory(() -> map),
          () -> completedFuture(Empty.INSTANCE),
          new AtomicInteger(),
          metrics);
  private final BlobClient client =
      new ReplicatedBlobClient(queues, queues, new BlobCache(0), metrics);

  /** Zone 0 has the IDs from 1 to {@link #ZONE_SIZE}. */
  private IntPredicate isDown = _ -> false;

  private boolean dropsPackets;
  private int failedCallCount;
  private int slowDiskNodeId;

  /** The first call to a node after a partition opens a connection, with a TLS handshake. */
  private final Set<Integer> calledNodeIds = new HashSet<>();

  private final Set<Integer> writtenNodeIds = new HashSet<>();

  /** The latency of a call to a node that is up. */
  private LongSupplier latencyMillis = () -> 2;

  @BeforeEach
  void startDetector() {
    detector.start();
    setMap(map);
  }

  private void setMap(ClusterMap newMap) {
    map = newMap;
    detector.setZones(map.listZoneMembers(""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsLostZoneWithoutTryingEachNode(boolean partition) {
    dropsPackets = partition;
    writeBlobs(1);
    isDown = id -> id <= ZONE_SIZE;
    assertThat(writeBlobs(5)).isLessThan(partition ? 1_600 : 200);

    failedCallCount = 0;
    assertThat(writeBlobs(10)).isLessThan(50);
    assertThat(failedCallCount).isLessThan(2 * ZONE_SIZE);

    isDown = _ -> false;
    writeBlobs(5);
    assertThat(countNewTwoCopyWrites()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThreeCopiesWhenOneMachineIsLost(boolean partition) {
    dropsPackets = partition;
    isDown = id -> id <= 24;
    assertThat(writeBlobs(200)).isLessThan(1_600);
    assertThat(failedCallCount).isPositive();
    assertThat(getTwoCopyCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 90", "true, 90", "false, 70", "true, 70"})
  void writesThreeCopiesThroughTheSurvivorsOfAZone(boolean partition, int lostPercent) {
    dropsPackets = partition;
    isDown = id -> id <= ZONE_SIZE * lostPercent / 100;
    assertThat(writeBlobs(20)).isLessThan(2_500);
    assertThat(countNewTwoCopyWrites()).isZero();
  }

  /** One machine is lost, so that zone 0 is sampled again and again. */
  @ParameterizedTest
  @CsvSource({"700, 900", "300, 1500", "100, 1200"})
  void writesThreeCopiesWhileTheGatewayIsOverloaded(int minLatencyMillis, int maxLatencyMillis) {
    SplittableRandom random = new SplittableRandom(1);
    latencyMillis = () -> random.nextLong(minLatencyMillis, maxLatencyMillis);
    isDown = id -> id <= 24;

    writeBlobs(300);

    assertThat(failedCallCount).isPositive();
    assertThat(getTwoCopyCount()).isZero();
  }

  @Test
  void findsLostZoneWhileTheGatewayIsOverloaded() {
    latencyMillis = () -> 700;
    dropsPackets = true;
    isDown = id -> id <= ZONE_SIZE;

    assertThat(writeBlobs(20)).isLessThan(12_000);
    assertThat(writeBlobs(5)).isLessThan(1_600);
  }

  @Test
  void writesThreeCopiesAfterEveryReplicaTimedOut() {
    setMap(createMap(1));
    latencyMillis = () -> 6_000;
    scheduler.schedule(5_500, () -> latencyMillis = () -> 300);

    writeBlobs(10);

    assertThat(getTwoCopyCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 256", "true, 256"})
  void failsEachWriteWithinItsTimeoutIfNoNodeIsReachable(boolean partition, int zoneSize) {
    setMap(createMap(zoneSize));
    dropsPackets = partition;
    isDown = _ -> true;
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      long startMillis = scheduler.getMillis();
      latencies.add(
          client
              .writeBlob(Unpooled.wrappedBuffer(new byte[16]))
              .handle((_, failure) ->
                  failure == null ? Long.MAX_VALUE : scheduler.getMillis() - startMillis));
      scheduler.advanceClock(200);
    }
    scheduler.advanceClock(30_000);
    assertThat(latencies.stream().mapToLong(CompletableFuture::resultNow).max().orElseThrow())
        .isLessThanOrEqualTo(7_000);
  }

  @Test
  void returnsToThreeCopiesAsQuicklyAfterEachDiskStall() {
    setMap(createMap(1));
    for (int round = 0; round < 8; round++) {
      double previousCount = getTwoCopyCount();
      slowDiskNodeId = 1;
      writeBlobs(2);
      assertThat(getTwoCopyCount()).isGreaterThan(previousCount);
      slowDiskNodeId = 0;
      writeBlobs(2);
      assertThat(countNewTwoCopyWrites()).as("round=%d", round).isZero();
    }
  }

  @Test
  void callsNoMoreNodesWhenALargerZoneIsCutOff() {
    assertThat(simulatePartition(ZONE_SIZE).cutNodeCount())
        .isLessThanOrEqualTo(2 * simulatePartition(ZONE_SIZE / 8).cutNodeCount());
  }

  @Test
  void callsNoMoreNodesWhenALargerZoneIsReconnected() {
    assertThat(simulatePartition(ZONE_SIZE).reconnectionNodeCount())
        .isLessThanOrEqualTo(2 * simulatePartition(ZONE_SIZE / 8).reconnectionNodeCount());
  }

  @Test
  void keepsAvoidingALostZoneOnceTheMapReportsIt() {
    dropsPackets = true;
    writeBlobs(1);
    isDown = id -> id <= ZONE_SIZE;
    assertThat(writeBlobs(5)).isLessThan(250);
    List<NodeInfo> nodes =
        map.nodes().stream()
            .map(node -> node.withState(!isDown.test(node.ref().id()), node))
            .toList();
    setMap(new ClusterMap(2, nodes, List.of(), map.volumes()));
    assertThat(writeBlobs(5)).isLessThan(50);
  }

  @Test
  void callsFewNodesOfAZoneWhenOneOfThemFails() {
    dropsPackets = true;
    writeBlobs(1);
    int failedId =
        map.volumes().stream()
            .map(volume -> volume.replicas().getFirst().id())
            .filter(writtenNodeIds::contains)
            .findFirst()
            .orElseThrow();
    isDown = id -> id == failedId;
    assertThat(countCalledNodes(ZONE_SIZE)).isLessThan(ZONE_SIZE / 8);
    assertThat(failedCallCount).isPositive();
  }

  /** The nodes of zone 0 that got a call in the 5 s after its cut, and after its reconnection. */
  private record PartitionCost(long cutNodeCount, long reconnectionNodeCount) {}

  /** Cuts off zone 0 of a new cluster with {@code zoneSize} nodes in each zone for 15 s. */
  private static PartitionCost simulatePartition(int zoneSize) {
    ZoneLossTest cluster = new ZoneLossTest();
    cluster.map = createMap(zoneSize);
    cluster.dropsPackets = true;
    cluster.startDetector();
    cluster.writeBlobs(1);
    cluster.isDown = id -> id <= zoneSize;
    long cutNodeCount = cluster.countCalledNodes(zoneSize);
    cluster.writeBlobs(10);
    cluster.isDown = _ -> false;
    return new PartitionCost(cutNodeCount, cluster.countCalledNodes(zoneSize));
  }

  /** Returns the number of nodes up to {@code maxNodeId} that get a call during 5 s of writes. */
  private long countCalledNodes(int maxNodeId) {
    calledNodeIds.clear();
    writeBlobs(5);
    return calledNodeIds.stream().filter(id -> id <= maxNodeId).count();
  }

  private double countNewTwoCopyWrites() {
    double previousCount = getTwoCopyCount();
    writeBlobs(5);
    return getTwoCopyCount() - previousCount;
  }

  private double getTwoCopyCount() {
    return metrics.counter("tessera.blob.two.copy.writes").count();
  }

  /** Returns the longest latency in virtual milliseconds. Every write must succeed. */
  private long writeBlobs(int seconds) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int index = 0; index < 100 * seconds; index++) {
      long startMillis = scheduler.getMillis();
      latencies.add(
          client
              .writeBlob(Unpooled.wrappedBuffer(new byte[16]))
              .thenApply(_ -> scheduler.getMillis() - startMillis));
      scheduler.advanceClock(10);
    }
    while (!latencies.stream().allMatch(CompletableFuture::isDone)) {
      scheduler.advanceClock(10);
    }
    return latencies.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new CompletableFuture<>();
    calledNodeIds.add(Integer.parseInt(address));
    if (!(request instanceof Empty)) {
      writtenNodeIds.add(Integer.parseInt(address));
    }
    if (isDown.test(Integer.parseInt(address))) {
      failedCallCount++;
      RpcException failure =
          new RpcException(
              dropsPackets ? RpcException.Code.TIMEOUT : RpcException.Code.DISCONNECTED,
              "Injected failure");
      scheduler.schedule(
          dropsPackets ? timeoutMillis : 2, () -> result.completeExceptionally(failure));
    } else {
      @SuppressWarnings("unchecked")
      R response =
          (R) (request instanceof Empty ? request : new WriteResult(WriteStatus.STORED, 0));
      boolean isSlow = Integer.parseInt(address) == slowDiskNodeId && !(request instanceof Empty);
      scheduler.schedule(isSlow ? 900 : latencyMillis.getAsLong(), () -> result.complete(response));
      scheduler.schedule(
          timeoutMillis,
          () ->
              result.completeExceptionally(
                  new RpcException(RpcException.Code.TIMEOUT, "No response")));
    }
    return result;
  }

  private static ClusterMap createMap(int zoneSize) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int id = 1; id <= 3 * zoneSize; id++) {
      NodeRef ref = new NodeRef(id, Integer.toString(id));
      nodes.add(
          new NodeInfo(
              ref, "", NodeInfo.Role.STORAGE, "zone" + (id - 1) / zoneSize, "", true, false));
    }
    Random random = new Random(1);
    List<Volume> volumes = new ArrayList<>();
    for (int id = 1; id <= VOLUME_COUNT; id++) {
      List<NodeRef> replicas =
          IntStream.range(0, 3)
              .mapToObj(zone -> nodes.get(zone * zoneSize + random.nextInt(zoneSize)).ref())
              .toList();
      volumes.add(new Volume(id, 1, replicas, true));
    }
    return new ClusterMap(1, nodes, List.of(), volumes);
  }
}
