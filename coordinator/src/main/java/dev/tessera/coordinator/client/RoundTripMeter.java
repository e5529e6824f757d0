package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Measures a node's own link, as the shortest round trip to one storage node in each zone. A slow
 * peer or a distant zone therefore does not count. Confined to one scheduler.
 */
final class RoundTripMeter {
  private static final int MAX_PEER_COUNT = 3;
  private static final long TIMEOUT_MILLIS = 1_000;

  private final Scheduler scheduler;
  private final RpcClient client;
  private final NodeInfo self;

  /** The last samples. They start at 0, so the handshakes of new connections do not count. */
  private final long[] samplesMicros = new long[MAX_PEER_COUNT];

  private List<String> peerAddresses = List.of();
  private long mapVersion = -1;
  private int nextPeerIndex;
  private int nextSampleIndex;

  RoundTripMeter(Scheduler scheduler, RpcClient client, NodeInfo self) {
    this.scheduler = scheduler;
    this.client = client;
    this.self = self;
  }

  long getRoundTripMicros() {
    return Arrays.stream(samplesMicros).min().orElseThrow();
  }

  void sampleNextPeer(ClusterMap map) {
    if (map.version() != mapVersion) {
      mapVersion = map.version();
      peerAddresses = selectPeerAddresses(map);
    }
    if (peerAddresses.isEmpty()) {
      return;
    }
    nextPeerIndex = (nextPeerIndex + 1) % peerAddresses.size();
    long startNanos = scheduler.getNanos();
    Futures.onComplete(
        client.call(
            peerAddresses.get(nextPeerIndex),
            HeartbeatDetector.HEARTBEAT,
            Empty.INSTANCE,
            TIMEOUT_MILLIS),
        _ -> {
          nextSampleIndex = (nextSampleIndex + 1) % samplesMicros.length;
          samplesMicros[nextSampleIndex] = (scheduler.getNanos() - startNanos) / 1_000;
        },
        _ -> {});
  }

  /** Takes each zone's next node ID, so that every node has about as many callers as peers. */
  private List<String> selectPeerAddresses(ClusterMap map) {
    Comparator<NodeInfo> ringOrder =
        Comparator.comparing(node -> node.ref().id() - self.ref().id(), Integer::compareUnsigned);
    return map.nodes().stream()
        .filter(node -> node.live() && node.role() == Role.STORAGE)
        .filter(node -> !node.ref().address().equals(self.ref().address()))
        .collect(
            Collectors.toMap(
                NodeInfo::zone, node -> node, BinaryOperator.minBy(ringOrder), TreeMap::new))
        .values()
        .stream()
        .sorted(
            Comparator.comparing((NodeInfo node) -> !node.zone().equals(self.zone()))
                .thenComparing(ringOrder))
        .limit(MAX_PEER_COUNT)
        .map(node -> node.ref().address())
        .toList();
  }
}
