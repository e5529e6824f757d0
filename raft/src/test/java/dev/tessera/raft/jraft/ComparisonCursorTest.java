package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.WriteSet;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonCursorTest {
  /** Of 1,000 bytes each, so that a pass takes about 3 s. */
  private static final int ROW_COUNT = 20 * ComparisonLeader.PAGE_BYTES / 1_000;

  /** Only a pass that skips the first page can find the replicas equal. */
  @Test
  void continuesAPassAfterAllNodesHaveRestarted(@TempDir Path directory) throws IOException {
    try (TestGroup group =
        new TestGroup(directory, node -> node.scrubPeriod = Duration.ofMillis(500))) {
      group.writeKeys(ROW_COUNT, 16);
      group.nodes.forEach(group::assertComplete);
      setComparisonAllowed(group, true);
      waitUntil(() ->
          group.nodes.stream()
              .allMatch(node -> Files.exists(node.getReplicaDirectory().resolve("comparison"))));
      setComparisonAllowed(group, false);
      assertThat(group.nodes).allMatch(node -> node.countPasses() == 0);

      for (TestNode node : group.nodes) {
        group.restartNode(node);
      }
      for (TestNode node : group.nodes) {
        group.assertComplete(node);
        RocksDbStore store = (RocksDbStore) node.state.store;
        WriteSet changes = new WriteSet();
        changes.put("!".getBytes(UTF_8), node.self.address().getBytes(UTF_8));
        store.write(changes, store.getAppliedIndex());
      }
      setComparisonAllowed(group, true);

      TestNode node = group.nodes.getFirst();
      waitUntil(node.host::hasDivergedReplica);
      assertThat(node.countPasses()).isEqualTo(2);
    }
  }

  private static void setComparisonAllowed(TestGroup group, boolean allowed) {
    for (TestNode node : group.nodes) {
      node.host.setWireVersion(() -> WireVersions.VERSION_4);
      node.host.setComparisonAllowed(allowed);
    }
  }
}
