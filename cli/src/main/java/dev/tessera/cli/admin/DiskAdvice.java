package dev.tessera.cli.admin;

import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The next steps for single disks of running nodes. */
final class DiskAdvice {
  private static final int MAX_LINE_COUNT = 20;

  private DiskAdvice() {}

  /** Each of these degrades the cluster. */
  static List<String> describeFaults(ClusterStatus status) {
    return describeDisks(
        status,
        (_, disk) ->
            !disk.state().isFault()
                ? null
                : "is %s: %s. It has %d volumes. See docs/disks.md."
                    .formatted(
                        DiskCommand.formatName(disk.state()), disk.reason(), disk.volumeCount()));
  }

  /** A node without any room is impaired, and has its own advice. */
  static List<String> describeNotices(ClusterStatus status) {
    return describeDisks(
        status,
        (node, disk) ->
            switch (disk.state()) {
              case FULL ->
                  node.freeBytes() == 0
                      ? null
                      : "is full. The node's other disks take the new blobs.";
              case DRAINING -> "is draining, and has " + disk.volumeCount() + " volumes left.";
              case DRAINED -> "is drained. Run 'tessera disk remove'.";
              case OPENING -> "is being opened.";
              default -> null;
            });
  }

  private static List<String> describeDisks(
      ClusterStatus status, BiFunction<NodeStatus, DiskReport, @Nullable String> describeDisk) {
    List<String> lines = new ArrayList<>();
    for (NodeStatus node : status.nodes()) {
      for (DiskReport disk :
          node.health() == NodeHealth.LIVE ? node.disks() : List.<DiskReport>of()) {
        String text = describeDisk.apply(node, disk);
        if (text != null) {
          lines.add("The disk %s of %s %s".formatted(disk.directory(), node.info().name(), text));
        }
      }
    }
    return AdviceLines.limitLines(
        lines, MAX_LINE_COUNT, "'tessera disk list' shows %d more such disks.");
  }
}
