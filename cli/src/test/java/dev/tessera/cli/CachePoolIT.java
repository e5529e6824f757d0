package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachePoolIT {
  private static final String FORWARDED = "tessera_pool_forwarded_tasks_total";

  /** The load goes to the first gateway. The second owns half of the prefixes of the only group. */
  @Test
  void servesEveryRequestWhileAnOwnerIsPausedAndKilled(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--gateways=2", "--groups=1", "--node-flag=gateway:--pool-size=2")) {
      NodeRow front = cluster.getNode("gateway-1");
      NodeRow owner = cluster.getNode("gateway-2");
      CompletableFuture<Launcher.Result> bench =
          CompletableFuture.supplyAsync(() ->
              cluster.runCommand(
                  "bench",
                  "--endpoints=" + cluster.readEnvironment().get("ENDPOINTS").split(",", -1)[0],
                  "--connections=512",
                  "--objects=2000",
                  "--max-live-size=30MiB",
                  "--warm-up=0",
                  "--duration=25s"));

      awaitForwardedTasks(front);
      LocalCluster.sendSignal("STOP", owner);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() ->
              LocalCluster.readMetric(
                      front, "tessera_pool_bypassed_tasks_total{reason=\"overdue\"}")
                  > 0);
      LocalCluster.sendSignal("CONT", owner);
      awaitForwardedTasks(front);
      LocalCluster.stopNodes("KILL", List.of(owner));

      assertThat(bench.join().requireSuccess()).contains("; 0 failed, 0 unsent, 0 503s");
    }
  }

  /** Waits until the owner has completed more tasks of each kind. */
  private static void awaitForwardedTasks(NodeRow front) {
    for (String kind : List.of("read", "blob", "write")) {
      String name = FORWARDED + "{kind=\"" + kind + "\"}";
      double startCount = LocalCluster.readMetric(front, name);
      await(name)
          .atMost(Duration.ofMinutes(1))
          .until(() -> LocalCluster.readMetric(front, name) > startCount);
    }
  }
}
