package dev.tessera.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRetentionTest {
  private static final int ENTRY_BYTES = 1 << 20;

  @TempDir Path directory;
  @AutoClose TestGroup group;

  /** The follower keeps responding, so its replicator reads the log until the truncation. */
  @Test
  void followerBeyondTheRetainedLogStopsNoReplica() throws IOException {
    group = new TestGroup(directory);
    TestNode lagging = group.getOthers(group.awaitLeader()).getFirst();
    lagging.state.applyStall = new CompletableFuture<>();
    long laggingEndIndex = 2 * InboundTransport.MAX_UNAPPLIED_BYTES / ENTRY_BYTES;

    for (int count = 0; group.awaitLeader().findFirstLogIndex() <= laggingEndIndex; count++) {
      assertThat(count).isLessThan(200);
      group.writeKeys(8, ENTRY_BYTES);
    }
    lagging.state.removeStalls();

    group.assertComplete(lagging);
    assertThat(group.nodes).noneMatch(node -> node.failure.isDone());
  }
}
