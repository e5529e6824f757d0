package dev.tessera.cli.admin;

import dev.tessera.command.CommandException;
import dev.tessera.command.Sizes;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;

/** What one {@link ClusterStatus} proves about a node's decommissioning. */
record DrainProgress(boolean finished, String message) {
  /** Throws if {@code target}, a node of {@code clusterId}, is no longer being decommissioned. */
  static DrainProgress of(ClusterStatus status, long clusterId, NodeInfo target) {
    if (status.map().groups().isEmpty()) {
      return new DrainProgress(false, "Waiting for the coordinators to recover their state");
    }
    if (status.clusterId() != clusterId) {
      throw new CommandException(
          "The coordinators now belong to clusterId=%x, and %s to clusterId=%x. Keep its data"
              .formatted(status.clusterId(), target.name(), clusterId));
    }
    NodeStatus node =
        status.nodes().stream()
            .filter(other -> other.info().ref().equals(target.ref()))
            .findAny()
            .orElse(null);
    if (node != null && !node.info().draining()) {
      throw new CommandException("The decommissioning of " + target.name() + " was cancelled");
    }
    if (node != null && !node.isDrained()) {
      return new DrainProgress(
          false,
          "Left: %d groups, %d volumes, %s"
              .formatted(node.groupCount(), node.volumeCount(), Sizes.format(node.liveBytes())));
    }
    if (status.waitReason() != null) {
      return new DrainProgress(false, status.waitReason());
    }
    // A coordinator of the previous release does not count the groups that have not reported.
    if (status.groups().size() < status.map().groups().size()) {
      return new DrainProgress(false, "Waiting for every metadata group to report a leader");
    }
    boolean isLive = node != null && node.health() == NodeHealth.LIVE;
    return new DrainProgress(true, describeResult(status, target, isLive));
  }

  /** A node with a new disk has the name, the address and the directory of its former ID. */
  private static String describeResult(ClusterStatus status, NodeInfo target, boolean isLive) {
    if (isLive) {
      return target.name() + " is drained. Stop it, and delete its data directory.";
    }
    boolean hasSuccessor =
        status.nodes().stream()
            .map(NodeStatus::info)
            .filter(other -> !other.ref().equals(target.ref()))
            .anyMatch(other ->
                other.name().equals(target.name())
                    || other.ref().address().equals(target.ref().address()));
    return "%s is drained as ID %d, which is not running. %s"
        .formatted(
            target.name(),
            target.ref().id(),
            hasSuccessor
                ? "Another node ID has its name or address: keep that node and its data directory."
                : "It may not have handed over its blobs. If its disk is intact, start it and repeat this command before you discard that disk.");
  }
}
