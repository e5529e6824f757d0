package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The number of calls that coordinators receive while they cannot serve them. */
class ControlTrafficTest {
  private static final int WINDOW_SECONDS = 10;

  private SimulatedCluster cluster;
  private SimulatedNetwork network;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
  }

  @Test
  void callsEachCoordinatorOncePerSecondWithoutLeader() {
    cluster.startCluster(3);
    int nodeCount = cluster.nodes.size() - ADDRESSES.size();
    ADDRESSES.forEach(cluster::killNode);

    assertThat(countCoordinatorCalls())
        .isBetween(nodeCount * WINDOW_SECONDS, nodeCount * ADDRESSES.size() * (WINDOW_SECONDS + 1));
  }

  @Test
  void slowsHeartbeatsWhileClusterCannotForm() {
    cluster.startNode("storage1");
    network.runFor(10_000);

    assertThat(countCoordinatorCalls())
        .isBetween(WINDOW_SECONDS, ADDRESSES.size() * (WINDOW_SECONDS + 1));
  }

  @Test
  void backsOffBetweenRoundsOfCommand() {
    CompletableFuture<?> status = cluster.admin.getStatus();

    assertThat(countCoordinatorCalls()).isBetween(2 * ADDRESSES.size(), 14 * ADDRESSES.size());
    assertThat(status).isCompletedExceptionally();
  }

  @Test
  void newLeaderDeclaresNoNodeDownAfterOutage() {
    cluster.startCluster(6);
    long mapVersion = cluster.getStatus().map().version();
    ADDRESSES.forEach(cluster::killNode);
    network.runFor(30_000);

    ADDRESSES.forEach(address -> cluster.startNode(cluster.nodes.get(address).ref()));
    network.runFor(10_000);

    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.health() == NodeHealth.LIVE);
    assertThat(cluster.getStatus().map().version()).isEqualTo(mapVersion);
  }

  @Test
  void keepsConnectionsToTheFollowersOpenOnlyInALargeCluster() {
    cluster.startCluster(3);
    assertThat(countFollowerPings()).isZero();

    for (int id = 1_000; id < 1_100; id++) {
      cluster.startNode(new NodeRef(id, "witness" + (char) id));
    }
    network.runFor(5_000);

    assertThat(countFollowerPings()).isEqualTo(2 * cluster.nodes.size());
  }

  /** Counts them for 30 s. */
  private int countFollowerPings() {
    List<String> destinations = new ArrayList<>();
    network.requestLoss =
        (address, method) -> {
          if (method.id() == HeartbeatDetector.HEARTBEAT.id() && ADDRESSES.contains(address)) {
            destinations.add(address);
          }
          return false;
        };
    network.runFor(30_000);
    return destinations.size();
  }

  private int countCoordinatorCalls() {
    List<String> destinations = new ArrayList<>();
    network.callObserver = destinations::add;
    network.runFor(WINDOW_SECONDS * 1_000);
    return (int) destinations.stream().filter(ADDRESSES::contains).count();
  }
}
