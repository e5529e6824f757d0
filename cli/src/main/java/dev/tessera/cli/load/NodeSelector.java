package dev.tessera.cli.load;

import dev.tessera.command.CommandException;
import dev.tessera.launcher.ClusterStatusCommand.GroupRow;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.launcher.ClusterStatusCommand.Report;
import dev.tessera.loadtest.chaos.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes that a fault affects. */
final class NodeSelector {
  private final RandomGenerator random;

  NodeSelector(RandomGenerator random) {
    this.random = random;
  }

  List<NodeRow> chooseNodes(Fault fault, Report status) {
    return switch (fault) {
      case KILL_WITNESS, PAUSE_WITNESS, CUT_OFF_WITNESS, CUT_OFF_WITNESS_ONE_WAY, LOSSY_WITNESS ->
          List.of(findBusiestNode(status, "witness", GroupRow::witness));
      case KILL_ALL_WITNESSES, PAUSE_ALL_WITNESSES, CUT_OFF_ALL_WITNESSES ->
          getNodes(status, "witness");
      case KILL_ALL_GATEWAYS -> getNodes(status, "gateway");
      case KILL_GATEWAY, PAUSE_GATEWAY, CUT_OFF_GATEWAY ->
          List.of(drawNode(getNodes(status, "gateway")));
      case KILL_LEADER,
          PAUSE_LEADER,
          WIPE_DISK,
          WIPE_DISK_THEN_KILL,
          WIPE_DISK_THEN_PAUSE,
          WIPE_DISK_THEN_WIPE,
          RESTORE_OLD_DISK,
          MOVE_RANGE_THEN_KILL,
          MOVE_RANGE_THEN_PAUSE,
          MOVE_RANGE_THEN_WIPE,
          CUT_OFF_LEADER,
          LOSSY_LEADER,
          SLOW_LEADER_DISK ->
          List.of(findBusiestNode(status, "storage", GroupRow::leader));
      case KILL_FOLLOWER, PAUSE_FOLLOWER, SLOW_FOLLOWER_DISK ->
          List.of(findBusiestNode(status, "storage", this::drawFollower));
      case PAUSE_WITNESS_AND_GATEWAY, CUT_OFF_WITNESS_AND_GATEWAY ->
          List.of(
              findBusiestNode(status, "witness", GroupRow::witness),
              drawNode(getNodes(status, "gateway")));
      case CUT_OFF_ZONE ->
          List.of(
              findBusiestNode(status, "storage", GroupRow::leader),
              findBusiestNode(status, "witness", GroupRow::witness),
              drawNode(getNodes(status, "coordinator")));
      case KILL_ALL_COORDINATORS, PAUSE_ALL_COORDINATORS -> getNodes(status, "coordinator");
      case WIPE_COORDINATOR_THEN_KILL, WIPE_COORDINATOR_THEN_PAUSE, WIPE_COORDINATOR_THEN_WIPE ->
          List.of(drawNode(getNodes(status, "coordinator")));
      case KILL_EVERYTHING -> status.nodes();
      case NONE -> List.of();
    };
  }

  /** Returns the node of {@code role} that {@code getName} finds in the busiest possible group. */
  private static NodeRow findBusiestNode(
      Report status, String role, Function<GroupRow, @Nullable String> getName) {
    return status.groups().stream()
        .sorted(Comparator.comparingInt(GroupRow::requestsPerSecond).reversed())
        .map(getName)
        .flatMap(name -> getNodes(status, role).stream().filter(node -> node.name().equals(name)))
        .findFirst()
        .orElseThrow(() -> new CommandException("No group uses a node of role=" + role));
  }

  private @Nullable String drawFollower(GroupRow group) {
    List<@Nullable String> followers = new ArrayList<>(group.replicas());
    followers.remove(group.leader());
    return followers.isEmpty() ? null : followers.get(random.nextInt(followers.size()));
  }

  private NodeRow drawNode(List<NodeRow> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static List<NodeRow> getNodes(Report status, String role) {
    return status.nodes().stream().filter(node -> node.role().equals(role)).toList();
  }
}
