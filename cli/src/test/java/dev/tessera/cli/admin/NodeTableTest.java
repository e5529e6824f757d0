package dev.tessera.cli.admin;

import static dev.tessera.cli.admin.DiagnosisTest.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  @Test
  void printsOneRowForEachRoleZoneAndState() {
    List<NodeStatus> nodes =
        IntStream.range(0, 900)
            .mapToObj(id ->
                createNode(
                    "node-" + id, Role.STORAGE, id < 300 ? NodeHealth.DOWN : NodeHealth.LIVE, 1))
            .toList();
    StringWriter output = new StringWriter();

    NodeTable.printTotals(nodes, new PrintWriter(output));

    assertThat(output.toString().lines().map(line -> line.strip().replaceAll(" +", " ")))
        .hasSize(4)
        .contains("storage zone down 300 0 B 300 B", "storage zone live 600 0 B 600 B");
  }
}
