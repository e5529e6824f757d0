package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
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

/**
 * Counts the packets that 48 gateways exchange with 24 metadata nodes and 6 witnesses. A tenth of
 * the requests are writes. Blobs and Raft's own messages are not simulated.
 */
class FleetPacketTest {
  private static final int GATEWAY_COUNT = 48;
  private static final int GROUP_COUNT = 24;
  private static final int WITNESS_COUNT = 6;
  private static final int DELAY_MILLIS = 4;
  private static final int MEASURED_MILLIS = 40;

  /** Four requests for each peer and flush. */
  private static final int REQUESTS_PER_MILLISECOND =
      4 * (GROUP_COUNT + WITNESS_COUNT) / DELAY_MILLIS;

  /** Together they exceed a gateway's cache, and fit the caches of the storage nodes. */
  private static final int KEYS_PER_GROUP = 48;

  private int witnessCallCount;
  private final Simulator simulator = new Simulator(1, false);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator, this::observeRequest);
  private final Cluster cluster = new Cluster(simulator, network);
  private final PacketCounter packets = new PacketCounter(simulator);

  @Test
  void needsFewPacketsPerRequest() {
    simulator.disableLateTasks();
    network.setPacketCounter(packets);
    cluster.startFleet(
        GATEWAY_COUNT,
        WITNESS_COUNT,
        IntStream.range(1, GROUP_COUNT).mapToObj(group -> createKey(group, "")).toList(),
        new FixedBatchPolicy(DELAY_MILLIS * 1_000_000L, /* areCallsCheap= */ false));
    simulator.runFor(8_000);
    List<CompletableFuture<?>> results = new ArrayList<>();
    sendRequests(20, results);
    int warmUpCount = results.size();
    witnessCallCount = 0;
    long startCount = countGatewayPackets();

    sendRequests(MEASURED_MILLIS, results);

    double packetsPerRequest =
        (double) (countGatewayPackets() - startCount) / (results.size() - warmUpCount);
    assertThat(witnessCallCount)
        .isBetween(1, GATEWAY_COUNT * WITNESS_COUNT * MEASURED_MILLIS / DELAY_MILLIS);
    simulator.runFor(500);
    System.out.println("packetsPerRequest=" + packetsPerRequest);
    assertThat(results).allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
    assertThat(packetsPerRequest).isBetween(0.4, 0.55);
  }

  private Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request) {
    if (request instanceof WitnessRpc.ValidateRequest
        || request instanceof WitnessRpc.GroupRequests) {
      witnessCallCount++;
    }
    return _ -> {};
  }

  private long countGatewayPackets() {
    return cluster.getGateways().stream().mapToLong(packets::getPacketCount).sum();
  }

  private void sendRequests(int durationMillis, List<CompletableFuture<?>> results) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      for (GatewayNode gateway : cluster.getGateways()) {
        for (int count = 0; count < REQUESTS_PER_MILLISECOND; count++) {
          results.add(gateway.sendRequest(this::startOperation));
        }
      }
      simulator.runFor(1);
    }
  }

  private CompletableFuture<?> startOperation(MetadataClient client) {
    ObjectKey key =
        createKey(simulator.drawInt(0, GROUP_COUNT - 1), "" + simulator.drawInt(1, KEYS_PER_GROUP));
    return simulator.drawBoolean(0.1)
        ? client.writeMutation(
            new Mutation.DeleteObject(key, Condition.NONE),
            WriteSource.withoutClient(client.createDeadline()))
        : client.getObject(key, Requester.ALWAYS_WAITING);
  }

  private static ObjectKey createKey(int groupIndex, String name) {
    return ObjectKey.of(1, "%02d/%s".formatted(groupIndex, name));
  }
}
