package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Counts the round trips of reads, and prints the messages of each method, for the main mix on 24
 * metadata nodes. Bodies have only a few bytes, and Raft's own messages are not simulated.
 */
class FleetReadTest {
  private static final int GROUP_COUNT = 24;
  private static final int WITNESS_COUNT = 6;
  private static final int OBJECTS_PER_PREFIX = 30;
  private static final int PREFIX_COUNT = Integer.getInteger("simulation.prefixCount", 96);
  private static final int OBJECT_COUNT = PREFIX_COUNT * OBJECTS_PER_PREFIX;
  private static final int PHASE_MILLIS = Integer.getInteger("simulation.phaseMillis", 140);
  private static final int REQUESTS_PER_MILLISECOND = 12;
  private static final long DELAY_NANOS = 7_000_000;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final int FRAME_HEADER_BYTES = 18;

  /** A prime, which spreads the popular objects over the prefixes. */
  private static final long RANK_STRIDE = 7_919;

  private final Simulator simulator = new Simulator(1, false);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator, this::observeRequest);
  private final Cluster cluster = new Cluster(simulator, network);
  private final PacketCounter packets = new PacketCounter(simulator);
  private final Map<String, Long> totals = new TreeMap<>();
  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private final double[] cumulativeWeights = new double[OBJECT_COUNT];
  private LongSummaryStatistics readMicros = new LongSummaryStatistics();
  private int nextObjectIndex = OBJECT_COUNT;

  /** Shares of all reads. */
  private record Shares(double hits, double secondRoundTrips) {}

  @Test
  void readsInOneRoundTripWhenManyGatewaysInvalidateEachOthersEntries() {
    Shares shares = measureReads(/* gatewayCount= */ 32, /* hasOverwrites= */ true);

    assertThat(shares.secondRoundTrips()).isLessThan(0.05);
  }

  @Test
  void validatesTheEntriesOfUnchangingObjects() {
    Shares shares = measureReads(/* gatewayCount= */ 8, /* hasOverwrites= */ false);

    assertThat(shares.hits()).isGreaterThan(0.6);
    assertThat(totals.getOrDefault("read: Unchanged", 0L)).isLessThan(readMicros.getCount() / 50);
  }

  private Shares measureReads(int gatewayCount, boolean hasOverwrites) {
    startCluster(gatewayCount);
    for (int index = 0; index < OBJECT_COUNT; index++) {
      ObjectKey key = createKey(index);
      GatewayNode gateway = simulator.drawElement(cluster.getGateways());
      results.add(gateway.sendRequest(client -> putObject(createObjects(gateway, client), key)));
      simulator.runFor(index % 100 == 0 ? 1 : 0);
    }
    simulator.runFor(100);
    sendRequests(2 * PHASE_MILLIS, hasOverwrites);
    totals.clear();
    packets.resetCounts();
    readMicros = new LongSummaryStatistics();
    double earlierHitCount = readCounter("tessera.cache.hits");
    double earlierLateCount = readCounter("tessera.cache.misses.validated");

    sendRequests(PHASE_MILLIS, hasOverwrites);

    Shares shares =
        new Shares(
            (readCounter("tessera.cache.hits") - earlierHitCount) / readMicros.getCount(),
            (readCounter("tessera.cache.misses.validated") - earlierLateCount)
                / readMicros.getCount());
    addTotal(
        "packets of gateways",
        cluster.getGateways().stream().mapToLong(packets::getPacketCount).sum());
    System.out.printf(
        "gatewayCount=%d %s meanReadMicros=%.0f%n", gatewayCount, shares, readMicros.getAverage());
    double requestCount = (double) gatewayCount * REQUESTS_PER_MILLISECOND * PHASE_MILLIS;
    totals.forEach((name, total) -> System.out.printf("%10.3f %s%n", total / requestCount, name));
    simulator.runFor(500);
    assertThat(results).allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
    return shares;
  }

  private void startCluster(int gatewayCount) {
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    simulator.disableLateTasks();
    network.setPacketCounter(packets);
    cluster.useLargeCaches();
    cluster.startFleet(
        gatewayCount,
        WITNESS_COUNT,
        /* blobNodeCount= */ 0,
        IntStream.range(1, GROUP_COUNT)
            .mapToObj(group -> ObjectKey.of(1, "data-set/%02d".formatted(group)))
            .toList(),
        new FixedBatchPolicy(DELAY_NANOS, /* areCallsCheap= */ false));
    simulator.runFor(8_000);
  }

  private void sendRequests(int durationMillis, boolean hasOverwrites) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      for (GatewayNode gateway : cluster.getGateways()) {
        for (int count = 0; count < REQUESTS_PER_MILLISECOND; count++) {
          results.add(
              gateway.sendRequest(client -> startOperation(gateway, client, hasOverwrites)));
        }
      }
      simulator.runFor(1);
    }
  }

  /** A conditional GET counts as a HEAD. */
  private CompletableFuture<?> startOperation(
      GatewayNode gateway, MetadataClient client, boolean hasOverwrites) {
    SmallObjects objects = createObjects(gateway, client);
    ObjectKey key = drawPopularKey();
    int percentile = simulator.drawInt(0, 99);
    if (percentile < 45) {
      return measureRead(objects.getObject(key));
    } else if (percentile < 82) {
      return measureRead(client.getObject(key, Requester.ALWAYS_WAITING));
    } else if (percentile < 90) {
      ObjectKey prefix = key.getParent();
      Query query = new Query.ListObjects(prefix, KeyRange.ofPrefix(prefix), "/", 1_000);
      return measureRead(client.readQuery(query, Requester.ALWAYS_WAITING));
    } else if (percentile < 97 || !hasOverwrites) {
      return putObject(objects, createKey(nextObjectIndex++));
    } else if (percentile < 99) {
      return putObject(objects, key);
    }
    return client.writeMutation(
        new Mutation.DeleteObject(
            createKey(simulator.drawInt(OBJECT_COUNT, nextObjectIndex)), Condition.NONE),
        WriteSource.withoutClient(client.createDeadline()));
  }

  private CompletableFuture<?> putObject(SmallObjects objects, ObjectKey key) {
    return objects.putObject(key, simulator.getMicros() / 1_000);
  }

  private CompletableFuture<?> measureRead(CompletableFuture<?> read) {
    long startMicros = simulator.getMicros();
    return read.thenRun(() -> readMicros.accept(simulator.getMicros() - startMicros));
  }

  private ObjectKey drawPopularKey() {
    double weight = cumulativeWeights[OBJECT_COUNT - 1] * simulator.drawInt(0, 999_999) / 1e6;
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return createKey((int) ((index < 0 ? ~index : index) * RANK_STRIDE % OBJECT_COUNT));
  }

  @SuppressWarnings("unchecked") // A method has the types of its request and its response.
  private Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> anyMethod, Object request) {
    RpcMethod<Object, Object> method = (RpcMethod<Object, Object>) anyMethod;
    addTotal(method.name() + ": calls", 1);
    addTotal(
        method.name() + ": request bytes",
        FRAME_HEADER_BYTES + method.requestCodec().encode(request).length);
    return response -> {
      if (response != null) {
        addTotal(
            method.name() + ": response bytes",
            FRAME_HEADER_BYTES + method.responseCodec().encode(response).length);
      }
      if (response instanceof ReadResponse read) {
        addTotal("read: blobs", read.contents().size());
        read.contents().forEach(part -> addTotal("read: blob bytes", part.blob().encoded().length));
        read.results()
            .forEach(result -> {
              String name = "read: " + result.getClass().getSimpleName();
              addTotal(name, 1);
              addTotal(name + " bytes", result.estimateBytes());
            });
      }
    };
  }

  private void addTotal(String name, long amount) {
    totals.merge(name, amount, Long::sum);
  }

  private double readCounter(String name) {
    return cluster.getMetrics().counter(name).count();
  }

  private static SmallObjects createObjects(GatewayNode gateway, MetadataClient client) {
    return new SmallObjects(client, gateway.getBlobClient(client));
  }

  private static ObjectKey createKey(int objectIndex) {
    int prefixIndex = objectIndex / OBJECTS_PER_PREFIX;
    return ObjectKey.of(
        1,
        "data-set/%02d%06d/IMG_%08d.jpg"
            .formatted(prefixIndex % GROUP_COUNT, prefixIndex, objectIndex % OBJECTS_PER_PREFIX));
  }
}
