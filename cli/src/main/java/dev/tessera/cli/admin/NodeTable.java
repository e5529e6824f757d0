package dev.tessera.cli.admin;

import dev.tessera.command.Sizes;
import dev.tessera.command.Table;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeInfo;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The nodes in the output of {@code tessera status}. */
final class NodeTable {
  private record Kind(NodeInfo.Role role, String zone, String state) {}

  private NodeTable() {}

  static void printNodes(List<NodeStatus> nodes, PrintWriter output) {
    Table table =
        new Table("NODE", "ID", "ADDRESS", "ZONE", "STATE", "GROUPS", "VOLUMES", "BLOBS", "FREE");
    for (NodeStatus node :
        nodes.stream().sorted(Comparator.comparing(each -> each.info().name())).toList()) {
      NodeInfo info = node.info();
      boolean hasBlobs = node.capacityBytes() > 0;
      table.addRow(
          info.name(),
          info.ref().id(),
          info.ref().address(),
          info.zone(),
          formatState(node),
          info.role() == NodeInfo.Role.GATEWAY ? null : node.groupCount(),
          hasBlobs ? node.volumeCount() : null,
          hasBlobs ? Sizes.format(node.liveBytes()) : null,
          hasBlobs ? Sizes.format(node.freeBytes()) : null);
    }
    table.print(output);
  }

  /** Prints one row for the nodes of each role, zone and state. */
  static void printTotals(List<NodeStatus> nodes, PrintWriter output) {
    Table table = new Table("ROLE", "ZONE", "STATE", "NODES", "BLOBS", "FREE");
    nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> new Kind(node.info().role(), node.info().zone(), formatState(node)),
                () ->
                    new TreeMap<>(
                        Comparator.comparing(Kind::role)
                            .thenComparing(Kind::zone)
                            .thenComparing(Kind::state)),
                Collectors.toList()))
        .forEach((kind, members) -> {
          boolean hasBlobs = members.stream().anyMatch(node -> node.capacityBytes() > 0);
          long liveBytes = members.stream().mapToLong(NodeStatus::liveBytes).sum();
          long freeBytes = members.stream().mapToLong(NodeStatus::freeBytes).sum();
          table.addRow(
              kind.role.name().toLowerCase(Locale.ROOT),
              kind.zone,
              kind.state,
              members.size(),
              hasBlobs ? Sizes.format(liveBytes) : null,
              hasBlobs ? Sizes.format(freeBytes) : null);
        });
    table.print(output);
    output.println("'tessera status --all-nodes' shows each node.");
  }

  private static String formatState(NodeStatus node) {
    return node.health().name().toLowerCase(Locale.ROOT)
        + (node.isDrained() ? ", drained" : node.info().draining() ? ", draining" : "")
        + (node.info().slow() ? ", slow" : "");
  }
}
