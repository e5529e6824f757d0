package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.Command.SetDraining;
import dev.tessera.protocol.cluster.NodeInfo;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drains a node. The coordinator does the work, so interrupting this command stops nothing. */
@Command(
    name = "decommission",
    description =
        "Move everything off a node, and show the progress. Rejects if redundancy would suffer.")
public final class DecommissionCommand extends AdminCommand {
  private static final long POLL_MILLIS = 1_000;
  private static final int MAX_FAILED_POLL_COUNT = 10;

  /** The parent command. */
  @Command(
      name = "node",
      description = "Manage the nodes of a cluster.",
      subcommands = DecommissionCommand.class)
  public static final class Parent {}

  @Parameters(
      paramLabel = "NODE",
      description = "The node's name, ID or address, as in 'tessera status'.")
  @Nullable String nodeName;

  @Option(names = "--no-wait", description = "Start draining, and return.")
  boolean returnsAtOnce;

  @Option(names = "--cancel", description = "Put a draining or drained node back into service.")
  boolean cancels;

  @Override
  protected void runCommand(Connection connection, PrintWriter output) throws InterruptedException {
    CoordinatorAdmin admin = connection.admin();
    ClusterStatus status = admin.getFormedStatus().join();
    NodeInfo node = findNode(status.map(), requireNonNull(nodeName));
    admin.executeCommand(new SetDraining(node.ref().id(), !cancels)).join();
    if (cancels) {
      output.println(node.name() + " is in service.");
      return;
    }
    output.println("Draining " + node.name() + ". This continues if the command is interrupted.");
    if (!returnsAtOnce) {
      waitUntilDrained(admin, status.clusterId(), node, output);
    }
  }

  private static void waitUntilDrained(
      CoordinatorAdmin admin, long clusterId, NodeInfo target, PrintWriter output)
      throws InterruptedException {
    String lastMessage = "";
    while (true) {
      DrainProgress progress = DrainProgress.of(fetchStatus(admin), clusterId, target);
      if (!progress.message().equals(lastMessage)) {
        lastMessage = progress.message();
        output.println(lastMessage);
      }
      if (progress.finished()) {
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static ClusterStatus fetchStatus(CoordinatorAdmin admin) {
    for (int attempt = 1; ; attempt++) {
      try {
        return admin.getStatus().join();
      } catch (CompletionException failure) {
        if (attempt == MAX_FAILED_POLL_COUNT) {
          throw new CommandException(
              Failures.describe(failure) + "\nDraining continues when the coordinators return.");
        }
      }
    }
  }

  static NodeInfo findNode(ClusterMap map, String nodeName) {
    List<NodeInfo> matches =
        map.nodes().stream()
            .filter(node ->
                List.of(node.name(), node.ref().address(), Integer.toString(node.ref().id()))
                    .contains(nodeName))
            .toList();
    if (matches.size() != 1) {
      throw new CommandException(
          matches.isEmpty()
              ? "No node has the name, ID or address " + nodeName + "; see 'tessera status'"
              : "Several nodes match "
                  + nodeName
                  + "; give one of the IDs "
                  + matches.stream().map(node -> node.ref().id()).toList());
    }
    return matches.getFirst();
  }
}
