package dev.tessera.cli.admin;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.cli.admin.RestartPlan.GroupPlan;
import dev.tessera.command.CommandException;
import dev.tessera.metadata.leader.RestartRpc;
import dev.tessera.metadata.leader.RestartRpc.ReplicaState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows a {@link RestartPlan}, and passes it to the coordinator once the operator confirms it. */
@Command(
    name = "restart",
    description =
        "Restart the metadata groups that have lost their majority for good. Without --accept-data-loss, only show what may be lost.")
public final class GroupRestartCommand extends AdminCommand {
  private static final long DESCRIBE_TIMEOUT_MILLIS = 5_000;

  /** The parent command. */
  @Command(
      name = "group",
      description = "Recover metadata groups.",
      subcommands = GroupRestartCommand.class)
  public static final class Parent {}

  @Option(
      names = "--accept-data-loss",
      paramLabel = "PLAN",
      description = "Carry out the plan with this ID, which a run without the option prints.")
  @Nullable String confirmedPlanId;

  @Override
  protected void runCommand(Connection connection, PrintWriter output) {
    ClusterStatus status = connection.admin().getFormedStatus().join();
    RestartPlan plan = createPlan(connection, status);
    if (plan.groups().isEmpty()) {
      output.println("No metadata group needs a restart. Nothing was changed.");
      return;
    }
    printPlan(plan, status.map(), output);
    output.flush();
    if (!plan.computeId().equals(confirmedPlanId)) {
      throw new CommandException(
          (confirmedPlanId == null ? "" : "This plan is not the confirmed one. ")
              + "Nothing was changed. To restart, repeat the command with --accept-data-loss="
              + plan.computeId());
    }
    connection.admin().executeCommand(plan.toCommand()).join();
    output.println(
        "\nThe restart has begun. Each group serves once it has 3 replicas; watch 'tessera status'.");
  }

  private static RestartPlan createPlan(Connection connection, ClusterStatus status) {
    Set<NodeRef> liveNodes = new HashSet<>();
    List<CompletableFuture<RestartRpc.ReplicaStates>> calls = new ArrayList<>();
    for (NodeStatus node : status.nodes()) {
      NodeInfo info = node.info();
      if (info.role() != NodeInfo.Role.STORAGE) {
        continue;
      }
      if (node.health() == NodeHealth.LIVE) {
        liveNodes.add(info.ref());
        if (node.groupCount() > 0) {
          calls.add(describeReplicas(connection, info));
        }
      }
    }
    List<ReplicaState> replicas =
        calls.stream()
            .flatMap(call -> call.join().replicas().stream())
            .filter(replica -> liveNodes.contains(replica.node()))
            .distinct()
            .toList();
    RestartPlan plan = RestartPlan.of(status.map().groups(), liveNodes, replicas);
    plan.checkWireVersions(
        status.map().groups(),
        status.nodes().stream()
            .map(NodeStatus::info)
            .filter(node -> liveNodes.contains(node.ref()))
            .toList(),
        replicas);
    return plan;
  }

  private static CompletableFuture<RestartRpc.ReplicaStates> describeReplicas(
      Connection connection, NodeInfo node) {
    return connection
        .loop()
        .call(
            node.ref().address(),
            RestartRpc.DESCRIBE_REPLICAS,
            Empty.INSTANCE,
            DESCRIBE_TIMEOUT_MILLIS);
  }

  private static void printPlan(RestartPlan plan, ClusterMap map, PrintWriter output) {
    for (GroupPlan group : plan.groups()) {
      long ageMillis = group.newest().log().lastAppendAgeMillis();
      output.printf(
          "Group %d restarts from %s, which last received a log entry %s.%n",
          group.groupId(),
          formatNode(map, group.newest().node()),
          ageMillis < 0
              ? "before its current start"
              : "at " + Instant.now().minusMillis(ageMillis).truncatedTo(ChronoUnit.SECONDS));
    }
    List<NodeRef> lostNodes = plan.listLostNodes();
    output.println();
    for (NodeRef node : lostNodes) {
      output.println(
          formatNode(map, node) + " is declared lost. If it starts again, it rejoins empty.");
    }
    output.printf(
        """

        What may be lost:
        * Acknowledged writes and deletes that had not reached those replicas. New objects disappear, and older
          versions and deleted objects return. Reading one fails if its bytes have been collected.
        * Objects that were stored with two copies, in the %d of %d volumes with two or more replicas on lost nodes.
        If a lost node's disk is intact, start that node instead: that loses nothing.
        """,
        map.volumes().stream()
            .filter(volume -> volume.replicas().stream().filter(lostNodes::contains).count() >= 2)
            .count(),
        map.volumes().size());
  }

  private static String formatNode(ClusterMap map, NodeRef node) {
    String name =
        map.nodes().stream()
            .filter(info -> info.ref().equals(node))
            .map(NodeInfo::name)
            .findAny()
            .orElseGet(node::address);
    return "%s (ID %d)".formatted(name, node.id());
  }
}
