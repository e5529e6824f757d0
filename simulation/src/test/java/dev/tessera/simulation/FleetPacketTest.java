package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the packets that gateways exchange with each other and with 24 metadata nodes and 6
 * witnesses. The requests are 53% GETs and 37% HEADs of objects with one small blob, 9% PUTs and 1%
 * DELETEs. Raft's own messages are not simulated.
 */
class FleetPacketTest {
  private static final int GROUP_COUNT = 24;
  private static final int WITNESS_COUNT = 6;
  private static final int DELAY_MILLIS = 4;
  private static final int MEASURED_MILLIS = 40;

  /** Four requests for each peer and flush. */
  private static final int REQUESTS_PER_MILLISECOND =
      4 * (GROUP_COUNT + WITNESS_COUNT) / DELAY_MILLIS;

  /** Together they exceed a gateway's cache, and fit the caches of the storage nodes. */
  private static final int KEYS_PER_GROUP = 48;

  private int blobNodeCount;
  private boolean pausesGateway;
  private int witnessCallCount;
  private int blobReadCallCount;
  private int blobWriteCallCount;
  private final Simulator simulator = new Simulator(1, false);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator, this::observeRequest);
  private final Cluster cluster = new Cluster(simulator, network);
  private final PacketCounter packets = new PacketCounter(simulator);

  /**
   * The packets per request that the gateways and the storage nodes send and receive.
   *
   * @param maxFanIn the most gateways that call one storage node in most of their flushes
   */
  private record Counts(double gatewayPackets, double storagePackets, long maxFanIn) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 96})
  void needsFewPacketsPerRequest(int blobOnlyNodeCount) {
    blobNodeCount = blobOnlyNodeCount;

    Counts counts = countPackets(48, /* poolSize= */ 0, REQUESTS_PER_MILLISECOND);

    assertThat(counts.gatewayPackets()).isBetween(0.33, 0.43);
    assertThat(sumPackets(cluster.getBlobNodes())).isZero();
  }

  /** Each gateway serves 15,000 requests/s. */
  @ParameterizedTest
  @CsvSource({
    "32, 0, 0.80, 0.86, 32",
    "32, 8, 0.65, 0.16, 4",
    "100, 0, 0.80, 0.86, 100",
    "100, 8, 0.65, 0.16, 17",
  })
  void poolsReduceThePacketsOfStorageNodes(
      int gatewayCount,
      int poolSize,
      double maxGatewayPackets,
      double maxStoragePackets,
      int maxFanIn) {
    Counts counts = countPackets(gatewayCount, poolSize, /* requestsPerMillisecond= */ 15);

    assertThat(counts.gatewayPackets()).isBetween(0.8 * maxGatewayPackets, maxGatewayPackets);
    assertThat(counts.storagePackets()).isBetween(0.8 * maxStoragePackets, maxStoragePackets);
    assertThat(counts.maxFanIn()).isEqualTo(maxFanIn);
  }

  @Test
  void twoSubstitutesServeTheCellOfAPausedOwner() {
    pausesGateway = true;

    Counts counts = countPackets(32, /* poolSize= */ 8, /* requestsPerMillisecond= */ 15);

    assertThat(counts.maxFanIn()).isBetween(4L, 5L);
  }

  private Counts countPackets(int gatewayCount, int poolSize, int requestsPerMillisecond) {
    simulator.disableLateTasks();
    network.setPacketCounter(packets);
    cluster.setPoolSize(poolSize);
    cluster.startFleet(
        gatewayCount,
        WITNESS_COUNT,
        blobNodeCount,
        IntStream.range(1, GROUP_COUNT).mapToObj(group -> createKey(group, "")).toList(),
        new FixedBatchPolicy(DELAY_MILLIS * 1_000_000L, /* areCallsCheap= */ false));
    simulator.runFor(8_000);
    List<CompletableFuture<?>> results = new ArrayList<>();
    if (pausesGateway) {
      cluster.getGateways().getFirst().getProcess().pause();
      sendRequests(100, /* requestsPerMillisecond= */ 2, results);
    }
    sendRequests(50, requestsPerMillisecond, results);
    int warmUpCount = results.size();
    witnessCallCount = 0;
    blobReadCallCount = 0;
    blobWriteCallCount = 0;
    packets.resetCounts();
    sendRequests(MEASURED_MILLIS, requestsPerMillisecond, results);
    int requestCount = results.size() - warmUpCount;
    int flushCount = MEASURED_MILLIS / DELAY_MILLIS;
    Counts counts =
        new Counts(
            sumPackets(cluster.getGateways()) / requestCount,
            sumPackets(cluster.getStorageNodes()) / requestCount,
            cluster.getStorageNodes().stream()
                .mapToLong(node -> packets.countBusyGateways(node, flushCount / 2))
                .max()
                .orElseThrow());
    assertThat(witnessCallCount).isBetween(1, gatewayCount * WITNESS_COUNT * flushCount);
    assertThat(blobWriteCallCount).isGreaterThan(requestCount / 50);
    assertThat(blobReadCallCount).as("blobs come with their records").isLessThan(requestCount / 50);
    simulator.runFor(500);

    System.out.println("gatewayCount=" + gatewayCount + " poolSize=" + poolSize + " " + counts);
    assertThat(results).allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
    return counts;
  }

  private Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request) {
    if (request instanceof WitnessRpc.ValidateRequest
        || request instanceof WitnessRpc.GroupRequests) {
      witnessCallCount++;
    }
    blobReadCallCount += method.equals(BlobRpc.READ_SMALL_BLOBS) ? 1 : 0;
    blobWriteCallCount += method.equals(BlobRpc.WRITE_SMALL_BLOBS) ? 1 : 0;
    return _ -> {};
  }

  private double sumPackets(List<? extends Node> nodes) {
    return (double) nodes.stream().mapToLong(packets::getPacketCount).sum();
  }

  private void sendRequests(
      int durationMillis, int requestsPerMillisecond, List<CompletableFuture<?>> results) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      for (GatewayNode gateway : cluster.getGateways()) {
        for (int count = 0;
            count < requestsPerMillisecond && gateway.getProcess().isRunning();
            count++) {
          results.add(gateway.sendRequest(client -> startOperation(gateway, client)));
        }
      }
      simulator.runFor(1);
    }
  }

  private CompletableFuture<?> startOperation(GatewayNode gateway, MetadataClient client) {
    ObjectKey key =
        createKey(simulator.drawInt(0, GROUP_COUNT - 1), "" + simulator.drawInt(1, KEYS_PER_GROUP));
    SmallObjects objects = new SmallObjects(client, gateway.getBlobClient(client));
    int percentile = simulator.drawInt(0, 99);
    if (percentile < 53) {
      return objects.getObject(key);
    } else if (percentile < 62) {
      return objects.putObject(key, /* modifiedMillis= */ 0);
    }
    return percentile == 62
        ? client.writeMutation(
            new Mutation.DeleteObject(key, Condition.NONE),
            WriteSource.withoutClient(client.createDeadline()))
        : client.getObject(key, Requester.ALWAYS_WAITING);
  }

  private static ObjectKey createKey(int groupIndex, String name) {
    return ObjectKey.of(1, "%02d/%s".formatted(groupIndex, name));
  }
}
