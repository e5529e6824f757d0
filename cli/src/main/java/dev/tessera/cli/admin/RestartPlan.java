package dev.tessera.cli.admin;

import static dev.tessera.protocol.cluster.GroupRestart.SKIPPED_EPOCH_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.command.CommandException;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.cluster.Command.RestartGroups;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The groups that cannot continue without nodes that are down, and how each would restart. */
record RestartPlan(List<GroupPlan> groups) {
  private static final Comparator<ReplicaState> LOG_ORDER =
      Comparator.<ReplicaState>comparingLong(replica -> replica.log().lastTerm())
          .thenComparingLong(replica -> replica.log().lastIndex());

  /**
   * One group.
   *
   * @param newest the survivor with the newest log
   * @param lostNodes the members that are down, without those of earlier restarts
   */
  record GroupPlan(
      int groupId, ReplicaState newest, List<NodeRef> lostNodes, GroupRestart restart) {}

  /** {@code replicas} are those of all {@code liveNodes}. Throws if a restart would be unsafe. */
  static RestartPlan of(
      List<GroupPlacement> placements, Set<NodeRef> liveNodes, List<ReplicaState> replicas) {
    List<GroupPlan> groups = new ArrayList<>();
    for (GroupPlacement group : placements) {
      List<ReplicaState> running =
          replicas.stream().filter(replica -> replica.groupId() == group.id()).toList();
      ReplicaState newest = listSurvivors(group, running).stream().max(LOG_ORDER).orElse(null);
      if (newest == null) {
        throw new CommandException(
            "Group %d has no running replica with an intact log. Start one of the nodes at %s"
                .formatted(group.id(), group.replicas().stream().map(NodeRef::address).toList()));
      }
      if (!canRecover(group, newest, running, liveNodes)) {
        checkReplicas(newest, running, liveNodes);
        groups.add(planGroup(group, newest, running, liveNodes));
      }
    }
    return new RestartPlan(groups);
  }

  List<NodeRef> listLostNodes() {
    return groups.stream().flatMap(group -> group.lostNodes().stream()).distinct().toList();
  }

  /** Returns a checksum of the decision, so that a confirmation covers nothing else. */
  String computeId() {
    CRC32C checksum = new CRC32C();
    for (GroupPlan group : groups) {
      checksum.update(
          List.of(group.groupId(), group.restart().survivors(), group.lostNodes())
              .toString()
              .getBytes(UTF_8));
    }
    return "%08x".formatted(checksum.getValue());
  }

  RestartGroups toCommand() {
    return new RestartGroups(
        groups.stream()
            .map(group -> new RestartGroups.Request(group.groupId(), group.restart()))
            .toList());
  }

  /**
   * Returns the replicas with an intact log. Without one, a first voter that has never received an
   * entry is as good as one that lags, unlike an empty replacement.
   */
  private static List<ReplicaState> listSurvivors(
      GroupPlacement group, List<ReplicaState> running) {
    List<ReplicaState> intact =
        running.stream().filter(replica -> replica.log().isIntact()).toList();
    return intact.isEmpty()
        ? running.stream()
            .filter(replica ->
                !replica.log().abstaining()
                    && replica.log().voters().contains(replica.node())
                    && group.initialVoters().contains(replica.node())
                    && group.replicas().contains(replica.node()))
            .toList()
        : intact;
  }

  private static boolean canRecover(
      GroupPlacement group, ReplicaState newest, List<ReplicaState> running, Set<NodeRef> live) {
    ReplicaState leader = running.stream().filter(ReplicaState::leading).findAny().orElse(null);
    if (leader == null) {
      return hasMajority(
          newest.log().voters(),
          voter ->
              running.stream()
                  .anyMatch(
                      replica -> replica.node().equals(voter) && !replica.log().abstaining()));
    }
    EpochRecord record = leader.record();
    GroupRestart restart = group.restart();
    if (restart != null && group.isRestarting(record.epoch())) {
      return live.containsAll(group.replicas()) && live.containsAll(restart.survivors());
    }
    return record.epoch() == 0 || hasMajority(record.fenceSet(), live::contains);
  }

  private static boolean hasMajority(List<NodeRef> nodes, Predicate<NodeRef> filter) {
    return nodes.stream().filter(filter).count() > nodes.size() / 2;
  }

  /** A replica that is neither a survivor nor lost must be empty, or its log could conflict. */
  private static void checkReplicas(
      ReplicaState newest, List<ReplicaState> running, Set<NodeRef> liveNodes) {
    for (NodeRef voter : newest.log().voters()) {
      if (liveNodes.contains(voter)
          && running.stream().noneMatch(replica -> replica.node().equals(voter))) {
        throw new CommandException(
            "The node at %s has not opened its replica of group %d. Wait until it has, or stop the node"
                .formatted(voter.address(), newest.groupId()));
      }
    }
    for (ReplicaState replica : running) {
      if (replica.log().abstaining() && replica.log().lastTerm() > 0) {
        throw new CommandException(
            "The node at %s has a partly rebuilt replica of group %d. Stop the node"
                .formatted(replica.node().address(), replica.groupId()));
      }
    }
  }

  private static GroupPlan planGroup(
      GroupPlacement group, ReplicaState newest, List<ReplicaState> running, Set<NodeRef> live) {
    List<NodeRef> lostNodes =
        Stream.of(
                group.replicas(),
                newest.log().voters(),
                newest.leading() ? newest.record().fenceSet() : List.<NodeRef>of())
            .flatMap(List::stream)
            .filter(node -> !live.contains(node) && !group.getLostNodes().contains(node))
            .distinct()
            .sorted(Comparator.comparingInt(NodeRef::id))
            .toList();
    int knownEpoch =
        Math.max(
            group.restart() == null ? 0 : group.restart().firstEpoch(),
            running.stream().mapToInt(replica -> replica.record().epoch()).max().orElseThrow());
    int firstEpoch = knownEpoch + SKIPPED_EPOCH_COUNT;
    if (firstEpoch + SKIPPED_EPOCH_COUNT > Versions.getEpoch(Long.MAX_VALUE)) {
      throw new CommandException(
          "Group %d has too few epochs left after epoch=%d".formatted(group.id(), knownEpoch));
    }
    return new GroupPlan(
        group.id(),
        newest,
        lostNodes,
        new GroupRestart(
            firstEpoch,
            newest.log().lastTerm(),
            listSurvivors(group, running).stream()
                .map(ReplicaState::node)
                .sorted(Comparator.comparingInt(NodeRef::id))
                .toList(),
            Stream.concat(group.getLostNodes().stream(), lostNodes.stream()).toList(),
            GroupRestart.listYieldedRanges(group)));
  }
}
