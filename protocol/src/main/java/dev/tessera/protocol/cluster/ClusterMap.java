package dev.tessera.protocol.cluster;

import java.util.List;

/** The coordinator's placement of everything. A node's copy may be out of date. */
public record ClusterMap(
    long version, List<NodeInfo> nodes, List<GroupPlacement> groups, List<Volume> volumes) {
  public static final ClusterMap EMPTY = new ClusterMap(0, List.of(), List.of(), List.of());
}
