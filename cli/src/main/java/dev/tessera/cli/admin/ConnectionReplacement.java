package dev.tessera.cli.admin;

import dev.tessera.command.CommandException;
import dev.tessera.node.OutdatedConnections;
import dev.tessera.node.RpcLoop;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Moves all calls between nodes off the connections that the removal of the old key will close. */
final class ConnectionReplacement {
  /** A connection stays open until its calls have ended, and the longest call takes 20 s. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long RPC_TIMEOUT_MILLIS = 3_000;

  private record Response(String nodeName, int outdatedCount, @Nullable Throwable failure) {
    boolean isComplete(boolean skipsUnreachable) {
      return failure == null ? outdatedCount == 0 : skipsUnreachable;
    }

    String describeObstacle() {
      return nodeName
          + (failure == null
              ? " has outdatedConnectionCount=" + outdatedCount
              : ": " + Futures.unwrap(failure).getMessage());
    }
  }

  private ConnectionReplacement() {}

  /**
   * Returns once no node has an outgoing connection that used the old key. All nodes must have
   * loaded the second step's file.
   *
   * @param skipsUnreachable whether to pass over nodes that do not respond, and over connections
   *     that cannot be replaced
   */
  static void replaceOnAllNodes(ClusterOptions.Connection connection, boolean skipsUnreachable)
      throws InterruptedException {
    List<NodeInfo> nodes =
        connection.admin().getFormedStatus().join().nodes().stream()
            .map(ClusterStatus.NodeStatus::info)
            .toList();
    int minOutdatedCount = Integer.MAX_VALUE;
    long progressNanos = System.nanoTime();
    while (true) {
      List<Response> responses =
          Futures.collectSuccesses(
                  nodes.stream().map(node -> requestReplacement(connection.loop(), node)).toList())
              .join();

      List<Response> incomplete =
          responses.stream().filter(response -> !response.isComplete(skipsUnreachable)).toList();
      if (incomplete.isEmpty()) {
        return;
      }
      int outdatedCount = incomplete.stream().mapToInt(Response::outdatedCount).sum();
      if (outdatedCount < minOutdatedCount) {
        minOutdatedCount = outdatedCount;
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        if (skipsUnreachable) {
          return;
        }
        throw new CommandException(
            "Not every node has replaced its connections that use the old key. Repeat the command, or close them with --force:\n"
                + incomplete.stream()
                    .map(Response::describeObstacle)
                    .sorted()
                    .collect(Collectors.joining("\n")));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static CompletableFuture<Response> requestReplacement(RpcLoop loop, NodeInfo node) {
    return loop.call(
            node.ref().address(), OutdatedConnections.REPLACE, Empty.INSTANCE, RPC_TIMEOUT_MILLIS)
        .thenApply(outdated -> new Response(node.name(), outdated.count(), null))
        .exceptionally(failure -> new Response(node.name(), 0, failure));
  }
}
