package dev.tessera.cli.admin;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.cli.admin.RestartPlan.GroupPlan;
import dev.tessera.command.CommandException;
import dev.tessera.metadata.leader.term.RestartRpc;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
    List<NodeInfo> liveNodes =
        status.nodes().stream()
            .filter(node ->
                node.info().role() == NodeInfo.Role.STORAGE && node.health() == NodeHealth.LIVE)
            .map(NodeStatus::info)
            .toList();
    Set<NodeRef> liveRefs = liveNodes.stream().map(NodeInfo::ref).collect(Collectors.toSet());
    List<ReplicaState> replicas = fetchReplicas(connection, status, liveRefs);
    List<GroupPlacement> groups = status.map().groups();
    RestartPlan plan = RestartPlan.of(groups, liveRefs, replicas);

    if (plan.groups().isEmpty()) {
      List<RangeChoice> choices = RangeChoice.listChoices(groups, replicas);
      if (choices.isEmpty()) {
        output.println("No metadata group needs a restart. Nothing was changed.");
      } else {
        confirmChoice(connection, choices, output);
      }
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

  private void confirmChoice(Connection connection, List<RangeChoice> choices, PrintWriter output) {
    RangeChoice first = choices.getFirst();
    output.printf(
        """
        The restart waits, because groups %d and %d both claim the range from %s to %s.
        It moved under a release before 0.2.0, and their replicas do not show which has the newer objects.
        The last 'Moved range' for it in the storage nodes' logs names its last owner.

        """,
        first.keeper().id(), first.yielder().id(), first.range().start(), first.range().end());
    for (RangeChoice choice : choices) {
      output.printf(
          "--accept-data-loss=%s keeps the objects of group %d in that range, and erases those of group %d.%n",
          choice.computeId(), choice.keeper().id(), choice.yielder().id());
    }
    output.flush();

    RangeChoice confirmed =
        choices.stream()
            .filter(choice -> choice.computeId().equals(confirmedPlanId))
            .findAny()
            .orElseThrow(() ->
                new CommandException(
                    "Nothing was changed. Repeat the command with one of these options"));
    connection.admin().executeCommand(confirmed.toCommand()).join();
    output.printf(
        "%nGroup %d keeps the range. Repeat the command to check for another one.%n",
        confirmed.keeper().id());
  }

  private static List<ReplicaState> fetchReplicas(
      Connection connection, ClusterStatus status, Set<NodeRef> liveNodes) {
    List<CompletableFuture<RestartRpc.ReplicaStates>> calls =
        status.nodes().stream()
            .filter(node -> liveNodes.contains(node.info().ref()) && node.groupCount() > 0)
            .map(node -> describeReplicas(connection, node.info()))
            .toList();
    return calls.stream()
        .flatMap(call -> call.join().replicas().stream())
        .filter(replica -> liveNodes.contains(replica.node()))
        .distinct()
        .toList();
  }

  private static CompletableFuture<RestartRpc.ReplicaStates> describeReplicas(
      Connection connection, NodeInfo node) {
    return connection
        .loop()
        .call(
            node.ref().address(),
            RestartRpc.DESCRIBE_MOVE_HISTORIES,
            Empty.INSTANCE,
            DESCRIBE_TIMEOUT_MILLIS);
  }

  private static void printPlan(RestartPlan plan, ClusterMap map, PrintWriter output) {
    for (GroupPlan group : plan.groups()) {
      if (group.restart().lastTerm() == 0) {
        output.printf(
            "Group %d restarts empty from %s, which has never received a log entry.%n",
            group.groupId(), formatNode(map, group.newest().node()));
        continue;
      }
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
