package dev.tessera.cli.admin;

import dev.tessera.command.Sizes;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a {@link ClusterStatus} means, and what the operator should do next. */
public record Diagnosis(Health health, List<String> advice) {
  /** From best to worst. */
  public enum Health {
    /** Redundancy is complete, a witness and a gateway run, and no node is impaired. */
    HEALTHY,
    /** Requests are served, with less redundancy than configured or an impaired node. */
    DEGRADED,
    /** Some or all requests fail. */
    UNAVAILABLE
  }

  private static final double MIN_FREE_FRACTION = 0.1;
  private static final int MIN_COORDINATOR_COUNT = 3;
  private static final int MAX_LINES_PER_KIND = 5;

  public static Diagnosis of(ClusterStatus status) {
    List<String> outages = findOutages(status);
    List<String> degradations = findDegradations(status);
    Health health =
        !outages.isEmpty()
            ? Health.UNAVAILABLE
            : !degradations.isEmpty() ? Health.DEGRADED : Health.HEALTHY;
    return new Diagnosis(
        health,
        Stream.of(outages, degradations, findNotices(status)).flatMap(List::stream).toList());
  }

  private static List<String> findOutages(ClusterStatus status) {
    List<String> advice = new ArrayList<>();
    if (status.waitReason() != null) {
      advice.add(status.waitReason());
    }
    int leaderlessCount = status.map().groups().size() - status.groups().size();
    if (status.map().groups().isEmpty()) {
      advice.add(
          "The cluster forms once expected-storage-nodes storage nodes run in 3 different zones (by default, hosts); "
              + countLive(status, Role.STORAGE)
              + " storage nodes run.");
    } else if (leaderlessCount > 0) {
      advice.add(
          leaderlessCount
              + " metadata groups have reported no leader. If this lasts, start the storage nodes that are down. If their disks are lost, run 'tessera group restart'.");
    }
    if (!status.stalledGroupIds().isEmpty()) {
      advice.add(
          "The metadata groups "
              + status.stalledGroupIds()
              + " have a leader but cannot serve: the epoch is sealed, or no majority of the replicas confirms it. If this lasts, start the storage nodes that are down, and read the logs of the others.");
    }
    if (status.volumes().lostBlobCount() > 0) {
      advice.add(
          status.volumes().lostBlobCount()
              + " blobs are lost: no live replica has an intact copy. 'tessera bucket lost-objects' lists their objects. First start any storage node that is down, or restore its segment files; otherwise upload those objects again, or delete them.");
    }
    if (status.map().groups().stream()
        .anyMatch(group ->
            status.groups().stream()
                .anyMatch(leader ->
                    leader.groupId() == group.id()
                        && group.isRestarting(leader.record().epoch())))) {
      advice.add(
          "A restart is copying metadata groups to their new replicas. If one of those nodes has failed, or the restart does not end, repeat 'tessera group restart'.");
    }
    if (countLive(status, Role.GATEWAY) == 0) {
      advice.add("No gateway is running. Start one.");
    } else if (status.countServingGateways() == 0) {
      advice.add("No gateway can serve every request.");
    }
    if (isEveryVolumeFull(status)) {
      advice.add("Every volume has a replica with a full disk, so uploads fail.");
    }
    return advice;
  }

  private static boolean isEveryVolumeFull(ClusterStatus status) {
    Set<Integer> fullNodeIds =
        status.impairedNodes().stream()
            .filter(node -> node.impairments().contains(ClusterStatus.Impairment.FULL_DISK))
            .map(ClusterStatus.ImpairedNode::nodeId)
            .collect(Collectors.toSet());
    return !fullNodeIds.isEmpty()
        && status.map().volumes().stream()
            .allMatch(volume ->
                volume.replicas().stream().anyMatch(replica -> fullNodeIds.contains(replica.id())));
  }

  private static List<String> findDegradations(ClusterStatus status) {
    List<String> advice = new ArrayList<>(ImpairmentAdvice.describeNodes(status.impairedNodes()));
    advice.addAll(DiskAdvice.describeFaults(status));
    advice.addAll(
        describeEach(
            status.nodes(),
            node -> node.health() == NodeHealth.LIVE && node.corruptBlobCount() > 0,
            node ->
                "%s has %d corrupt or missing blobs or unverified segments. It copies such blobs from other replicas. Check its disk."
                    .formatted(node.info().name(), node.corruptBlobCount()),
            "%d more nodes have such blobs or segments."));
    advice.addAll(
        describeEach(
            status.nodes(),
            node -> holdsReplicas(node) && node.health().isGone(),
            node ->
                node.info().name()
                    + " is gone. Its replicas move to other nodes of its role; add one if there is no spare.",
            "%d more nodes are gone."));
    advice.addAll(
        describeEach(
            status.nodes(),
            node ->
                holdsReplicas(node) && node.health() != NodeHealth.LIVE && !node.health().isGone(),
            node ->
                node.info().name()
                    + " is down. Start it again, or add a replacement and run 'tessera node decommission'.",
            "%d more nodes are down."));
    long voterCount =
        status.nodes().stream()
            .filter(node -> node.health() == NodeHealth.LIVE)
            .filter(node -> status.coordinators().contains(node.info().ref()))
            .count();
    if (voterCount < MIN_COORDINATOR_COUNT) {
      advice.add(
          "Only %d coordinators vote, and %d are required to survive the loss of one. Start any that is down, read the log of any that runs, or add one."
              .formatted(voterCount, MIN_COORDINATOR_COUNT));
    }
    if (status.degradedGroupCount() > 0 || status.volumes().degradedCount() > 0) {
      advice.add(
          "Some data has fewer than 3 current replicas in distinct zones. Stop no further storage node until the cluster is healthy.");
    }
    if (status.replacementSuspended()) {
      advice.add(
          "So many storage nodes are down that none is replaced automatically. Check the network, then start or decommission them.");
    }
    if (status.volumes().blockedCount() > 0) {
      advice.add(
          status.volumes().blockedCount()
              + " volumes wait for unreachable replicas, which may hold the only copies of some objects. Start those nodes, or run 'tessera node decommission' on each that will not return, to give up its copies.");
    }
    advice.addAll(
        describeEach(
            status.clockSkews(),
            _ -> true,
            skew ->
                "The clock of %s differs by %+d ms from the coordinator leader's. Synchronize both machines with NTP."
                    .formatted(skew.nodeName(), skew.offsetMillis()),
            "%d more nodes have such a clock."));
    if (countLive(status, Role.WITNESS) == 0) {
      advice.add(
          "No witness is running, so storage nodes validate reads themselves. Start a witness.");
    }
    return advice;
  }

  private static List<String> findNotices(ClusterStatus status) {
    List<String> advice = new ArrayList<>(DiskAdvice.describeNotices(status));
    List<NodeStatus> liveNodes =
        status.nodes().stream().filter(node -> node.health() == NodeHealth.LIVE).toList();
    advice.addAll(
        describeEach(
            liveNodes,
            NodeStatus::isDrained,
            node -> node.info().name() + " is drained. Stop it.",
            "%d more nodes are drained."));
    advice.addAll(
        describeEach(
            liveNodes.stream().sorted(Comparator.comparingLong(NodeStatus::freeBytes)).toList(),
            node ->
                !node.isDrained()
                    && node.freeBytes() > 0
                    && node.freeBytes() < MIN_FREE_FRACTION * node.capacityBytes(),
            node ->
                "%s has only %s free. Add storage nodes or delete objects."
                    .formatted(node.info().name(), Sizes.format(node.freeBytes())),
            "%d more nodes have little free space."));
    return advice;
  }

  /** Describes the first few subjects that pass {@code filter}, and counts the others. */
  private static <T> List<String> describeEach(
      List<T> subjects, Predicate<T> filter, Function<T, String> describe, String summaryFormat) {
    return AdviceLines.limitLines(
        subjects.stream().filter(filter).map(describe).toList(), MAX_LINES_PER_KIND, summaryFormat);
  }

  private static boolean holdsReplicas(NodeStatus node) {
    Role role = node.info().role();
    return (role == Role.STORAGE || role == Role.COORDINATOR)
        && node.groupCount() + node.volumeCount() > 0;
  }

  /** Omits decommissioned nodes, which get no new work. */
  private static long countLive(ClusterStatus status, Role role) {
    return status.nodes().stream()
        .filter(node -> node.info().role() == role && node.health() == NodeHealth.LIVE)
        .filter(node -> !node.info().draining())
        .count();
  }
}
