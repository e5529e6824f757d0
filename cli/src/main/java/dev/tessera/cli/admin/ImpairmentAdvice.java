package dev.tessera.cli.admin;

import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.ClusterStatus.Impairment;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The next steps for impaired nodes. Nodes with the same fault share a line. */
final class ImpairmentAdvice {
  private static final int MAX_NAME_COUNT = 10;

  private ImpairmentAdvice() {}

  static List<String> describeNodes(List<ImpairedNode> nodes) {
    Map<String, List<String>> namesBySuspectingNodes = new TreeMap<>();
    Map<Impairment, List<String>> namesByImpairment = new EnumMap<>(Impairment.class);
    for (ImpairedNode node : nodes) {
      if (node.suspectingNodeCount() > 0) {
        namesBySuspectingNodes
            .computeIfAbsent(
                formatNames(node.suspectingNodeNames(), node.suspectingNodeCount()),
                _ -> new ArrayList<>())
            .add(node.nodeName());
      }
      for (Impairment impairment : node.impairments()) {
        namesByImpairment.computeIfAbsent(impairment, _ -> new ArrayList<>()).add(node.nodeName());
      }
    }
    List<String> advice = new ArrayList<>();
    namesBySuspectingNodes.forEach((suspectingNodes, names) ->
        advice.add(
            "%s cannot reach %s. Check the network and firewalls between them, in both directions."
                .formatted(suspectingNodes, formatNames(names, names.size()))));
    namesByImpairment.forEach((impairment, names) ->
        advice.add(describeImpairment(impairment, formatNames(names, names.size()))));
    return advice;
  }

  private static String describeImpairment(Impairment impairment, String names) {
    return switch (impairment) {
      case SLOW_DISK ->
          "Disk writes take over 300 ms on "
              + names
              + ". Check the disk and its load, or replace it.";
      case FULL_DISK -> "The disk is full on " + names + ". Add storage nodes or delete objects.";
      case NOT_READY ->
          "Requests cannot be served, or a disk awaits confirmation, on "
              + names
              + ". Start the nodes that are down, check the network, and read the log there.";
      case STORAGE_UNREACHABLE ->
          "Requests fail on "
              + names
              + ": too few storage nodes are reachable from there. Start or reconnect those, or use another gateway.";
      case DIVERGED_REPLICA ->
          "The replicas of a group on "
              + names
              + " have different rows, and no majority agrees. Their logs name the group. See \"Replicas that differ\" in docs/recovery.md.";
    };
  }

  private static String formatNames(List<String> names, int totalCount) {
    List<String> printedNames = names.stream().sorted().limit(MAX_NAME_COUNT).toList();
    int omittedCount = totalCount - printedNames.size();
    return String.join(", ", printedNames)
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
