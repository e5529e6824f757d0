package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.ClusterStatus.Impairment;
import dev.tessera.protocol.cluster.NodeReport.MetadataDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataDiskReportTest {
  @Test
  void impairsNodeWithFullMetadataDisk(@TempDir Path directory) {
    assertThat(listImpairedNodesWithFullDisk(directory))
        .singleElement()
        .satisfies(node -> {
          assertThat(node.nodeName()).isEqualTo("storage2");
          assertThat(node.impairments()).containsExactly(Impairment.FULL_DISK);
        });
  }

  private static List<ImpairedNode> listImpairedNodesWithFullDisk(Path directory) {
    SimulatedCluster cluster = new SimulatedCluster(directory);

    cluster.startCluster(3);
    cluster.getClient("storage1").reportMetadataDisk(() -> new MetadataDisk(1L << 40, 1));
    cluster.getClient("storage2").reportMetadataDisk(() -> new MetadataDisk(1L << 40, 0));
    cluster.network.runFor(2_000);
    return cluster.getStatus().impairedNodes();
  }
}
