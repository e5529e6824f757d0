package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes the failure detector check the peers that a request would need, so that an idle node finds
 * a partition too. Confined to one scheduler.
 */
final class PeerProber {
  private static final int MAX_PROBES_PER_ROUND = 8;

  /** The gateways divide the nodes without metadata, each of which gets this many probers. */
  private static final int PROBERS_PER_BLOB_NODE = 3;

  private static final int MIN_PROBED_BLOB_NODE_COUNT = 32;
  private static final int MAX_REPORTED_NODE_COUNT = 1_024;

  private final FailureDetector detector;
  private final NodeInfo self;
  private List<String> peerAddresses = List.of();
  private long mapVersion = -1;
  private int nextIndex;

  PeerProber(FailureDetector detector, NodeInfo self) {
    this.detector = detector;
    this.self = self;
    // Nodes start at different peers, so together they cover a large cluster in few rounds.
    nextIndex = self.ref().id();
  }

  void probeNextPeers(ClusterMap map) {
    if (map.version() != mapVersion) {
      mapVersion = map.version();
      peerAddresses = listPeerAddresses(map);
      detector.setZones(map.listZoneMembers(self.ref().address()));
    }
    for (int count = 0; count < Math.min(peerAddresses.size(), MAX_PROBES_PER_ROUND); count++) {
      nextIndex = Math.floorMod(nextIndex, peerAddresses.size());
      detector.probePeer(peerAddresses.get(nextIndex++));
    }
  }

  /** See {@link NodeReport#unreachableNodeIds}. */
  List<Integer> listUnreachableNodeIds(ClusterMap map) {
    Set<String> addresses =
        Set.copyOf(detector.listSuspectedAddresses(NodeReport.MIN_FAULT_MILLIS));
    return map.nodes().stream()
        .filter(node -> node.live() && addresses.contains(node.ref().address()))
        .map(node -> node.ref().id())
        .limit(MAX_REPORTED_NODE_COUNT)
        .toList();
  }

  /** A gateway needs all storage nodes and witnesses. These need the members of their groups. */
  List<String> listPeerAddresses(ClusterMap map) {
    Set<Integer> groupPeerIds = new HashSet<>();
    for (GroupPlacement group : map.groups()) {
      Set<Integer> memberIds = new HashSet<>(List.of(group.preferredWitness()));
      group.replicas().forEach(replica -> memberIds.add(replica.id()));
      if (memberIds.remove(self.ref().id())) {
        groupPeerIds.addAll(memberIds);
      }
    }
    Set<Integer> skippedIds = self.role() == Role.GATEWAY ? listSkippedBlobNodeIds(map) : Set.of();
    return map.nodes().stream()
        .filter(node -> node.live() && (node.role() == Role.STORAGE || node.role() == Role.WITNESS))
        .filter(node -> self.role() == Role.GATEWAY || groupPeerIds.contains(node.ref().id()))
        .filter(node -> !skippedIds.contains(node.ref().id()))
        .map(node -> node.ref().address())
        .toList();
  }

  /** A gateway's share is small enough that its probes keep their connections open. */
  private Set<Integer> listSkippedBlobNodeIds(ClusterMap map) {
    List<Integer> blobNodeIds = listLiveIds(map, Role.STORAGE);
    map.groups()
        .forEach(
            group -> blobNodeIds.removeAll(group.replicas().stream().map(NodeRef::id).toList()));
    List<Integer> gatewayIds = listLiveIds(map, Role.GATEWAY);
    int gatewayCount = Math.max(1, gatewayIds.size());
    int probedCount =
        Math.max(
            MIN_PROBED_BLOB_NODE_COUNT,
            Math.ceilDiv(PROBERS_PER_BLOB_NODE * blobNodeIds.size(), gatewayCount));
    Collections.rotate(
        blobNodeIds, -gatewayIds.indexOf(self.ref().id()) * blobNodeIds.size() / gatewayCount);
    return Set.copyOf(
        blobNodeIds.subList(Math.min(probedCount, blobNodeIds.size()), blobNodeIds.size()));
  }

  private static List<Integer> listLiveIds(ClusterMap map, Role role) {
    return map.nodes().stream()
        .filter(node -> node.live() && node.role() == role)
        .map(node -> node.ref().id())
        .sorted()
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
