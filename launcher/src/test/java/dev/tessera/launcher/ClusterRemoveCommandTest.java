package dev.tessera.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClusterRemoveCommandTest {
  private static final NodeProcess PROCESS = new NodeProcess("node", Path.of("node"));

  @Test
  void advisesDeletionUnlessAStorageNodeWasStopped() {
    assertThat(ClusterRemoveCommand.formatResult(Role.STORAGE, PROCESS, false))
        .contains("only copies")
        .doesNotContain("delete");
    assertThat(ClusterRemoveCommand.formatResult(Role.STORAGE, PROCESS, true))
        .contains("You can delete");
    assertThat(ClusterRemoveCommand.formatResult(Role.WITNESS, PROCESS, false))
        .contains("You can delete");
  }
}
