package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of an idle cluster, during which every node still reaches the coordinators. */
class ImpairmentTest {
  private static final long DETECTION_MILLIS = 7_500;
  private static final long RECOVERY_MILLIS = 1_500;

  SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    cluster.usesFailureDetectors = true;
    cluster.startNode("witness1");
    cluster.startCluster(3);
    assertUnimpairedFor(10_000);
  }

  @Test
  void countsReplicaThatIsPartitionedFromItsPeersAsMissing() {
    ClusterStatus status =
        partitionNodes((first, second) -> first.equals("storage3") && second.startsWith("storage"));
    assertThat(status.degradedGroupCount()).isEqualTo(3);
    assertThat(status.volumes().degradedCount()).isEqualTo(status.map().volumes().size());
    assertThat(status.impairedNodes()).extracting(ImpairedNode::nodeName).contains("storage3");

    cluster.network.partition = (_, _) -> false;
    cluster.network.runFor(RECOVERY_MILLIS);
    assertUnimpairedFor(10_000);
    assertThat(cluster.getStatus().volumes().degradedCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "gateway., storage., 0",
    "gateway., storage[12], 0",
    "gateway., storage1, 2",
    "gateway1, storage., 1",
    "gateway., witness1, 2",
    "storage., witness1, 2",
    "storage2, storage3, 2"
  })
  void reportsPartition(String callerPattern, String peerPattern, int expectedServingCount) {
    ClusterStatus status =
        partitionNodes(
            (first, second) -> first.matches(callerPattern) && second.matches(peerPattern));
    assertThat(status.impairedNodes())
        .filteredOn(node -> node.suspectingNodeNames().equals(listNames(callerPattern)))
        .extracting(ImpairedNode::nodeName)
        .containsExactlyInAnyOrderElementsOf(listNames(peerPattern));
    assertThat(status.countServingGateways()).isEqualTo(expectedServingCount);
    assertThat(cluster.getLeaderGauge("tessera.cluster.gateways.serving"))
        .isEqualTo(expectedServingCount);
  }

  @Test
  void ignoresRepeatedShortPartitions() {
    for (int count = 0; count < 5; count++) {
      cluster.network.partition =
          (first, second) -> first.startsWith("gateway") && second.startsWith("storage");
      assertUnimpairedFor(3_000);
      cluster.network.partition = (_, _) -> false;
      assertUnimpairedFor(1_000);
    }
  }

  @Test
  void ignoresStoppedWitness() {
    cluster.killNode("witness1");
    assertUnimpairedFor(10_000);
    cluster.startNode("witness1");
    assertUnimpairedFor(10_000);
  }

  @Test
  void reportsGatewayThatStaysUnready() {
    cluster.getClient("gateway1").reportReadiness(() -> false);
    assertUnimpairedFor(3_000);
    cluster.network.runFor(3_500);
    assertThat(cluster.getStatus().impairedNodes())
        .flatExtracting(ImpairedNode::impairments)
        .containsExactly(ClusterStatus.Impairment.NOT_READY);
    assertThat(cluster.getStatus().countServingGateways()).isOne();

    cluster.getClient("gateway1").reportReadiness(() -> true);
    cluster.network.runFor(RECOVERY_MILLIS);
    assertUnimpairedFor(3_000);
  }

  private List<String> listNames(String pattern) {
    return cluster.nodes.keySet().stream().filter(name -> name.matches(pattern)).toList();
  }

  private ClusterStatus partitionNodes(BiPredicate<String, String> partition) {
    cluster.network.partition = partition;
    cluster.network.runFor(DETECTION_MILLIS);
    return cluster.getStatus();
  }

  private void assertUnimpairedFor(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      ClusterStatus status = cluster.getStatus();
      assertThat(status.impairedNodes()).isEmpty();
      assertThat(status.degradedGroupCount()).isZero();
      cluster.network.runFor(250);
    }
  }
}
