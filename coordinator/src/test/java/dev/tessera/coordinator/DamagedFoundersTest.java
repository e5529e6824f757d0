package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedFoundersTest {
  @Test
  void coordinatorsStartAndAcceptAReplacement(@TempDir Path directory) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
    for (String address : ADDRESSES) {
      Path file = cluster.getDataDirectory(address).resolve("coordinator-founders");
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
      cluster.startNode(cluster.nodes.get(address).ref());
    }

    cluster.startNode(ADDRESSES.getFirst());
    cluster.network.runFor(20_000);

    List<NodeRef> expected = ADDRESSES.stream().map(each -> cluster.nodes.get(each).ref()).toList();
    assertThat(cluster.getStatus().coordinators()).containsExactlyInAnyOrderElementsOf(expected);
  }
}
