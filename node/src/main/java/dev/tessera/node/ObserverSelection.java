package dev.tessera.node;

import dev.tessera.protocol.cluster.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Selects the witnesses and gateways that observe a storage node's disk generation. */
final class ObserverSelection {
  private static final int OBSERVERS_PER_ROLE = 3;

  private ObserverSelection() {}

  /**
   * Prefers live nodes, and then uses rendezvous hashing, so that the reports spread evenly and a
   * change of one node replaces at most one observer.
   */
  static List<String> selectAddresses(String storageAddress, List<NodeInfo> nodes) {
    Comparator<NodeInfo> preference =
        Comparator.comparing((NodeInfo node) -> !node.live())
            .thenComparingLong(node -> computeRank(storageAddress, node.ref().address()));
    return Stream.of(NodeInfo.Role.WITNESS, NodeInfo.Role.GATEWAY)
        .flatMap(role ->
            nodes.stream()
                .filter(node -> node.role() == role)
                .sorted(preference)
                .map(node -> node.ref().address())
                .distinct()
                .limit(OBSERVERS_PER_ROLE))
        .toList();
  }

  private static long computeRank(String storageAddress, String observerAddress) {
    long seed = ((long) storageAddress.hashCode() << Integer.SIZE) + observerAddress.hashCode();
    return new SplittableRandom(seed).nextLong();
  }
}
