package dev.tessera.gateway.pool;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.NodeRef;
import java.util.function.Supplier;

/** Follows the cluster map with the pool of one gateway. Thread-safe. */
public final class PoolMembership {
  /** Selects the pool size by the numbers of gateways and metadata nodes. */
  public static final int AUTOMATIC_SIZE = -1;

  // Pools move work from the metadata nodes to the gateways. They raised the peak with 4 gateways
  // for each metadata node, and lowered it with 2.2 and 1.3 (journal/cache-pools.md).
  private static final int AUTOMATIC_POOL_SIZE = 16;
  private static final int MIN_GATEWAY_COUNT = 64;
  private static final int MIN_GATEWAYS_PER_METADATA_NODE = 3;

  /** Pools dissolve below this share of those counts, so that one node does not switch them. */
  private static final double HYSTERESIS_FACTOR = 0.875;

  /** A forwarded task waits for three flushes, so more connections do not lengthen the delay. */
  private static final int MAX_COUNTED_PEER_COUNT = 16;

  private record Snapshot(long mapVersion, PoolLayout layout) {}

  private final Supplier<ClusterMap> clusterMap;
  private final String selfAddress;
  private final int poolSize;
  private volatile Snapshot snapshot = new Snapshot(-1, PoolLayout.NONE);

  /**
   * {@code poolSize} may be {@link #AUTOMATIC_SIZE}. With 0 or 1, the gateway forwards nothing. It
   * may still be an owner.
   */
  public PoolMembership(Supplier<ClusterMap> clusterMap, String selfAddress, int poolSize) {
    this.clusterMap = clusterMap;
    this.selfAddress = selfAddress;
    this.poolSize = poolSize;
  }

  /** Returns the members of the pool, this gateway included, or 0 without a pool. */
  public int countMembers() {
    return getLayout().getMemberCount();
  }

  /**
   * Returns the connections that a busy gateway uses in each flush: one to and one from each other
   * member, and its share of the cluster's {@code clusterPeerCount} replicas and witnesses, up to a
   * limit.
   */
  public int countPeers(int clusterPeerCount) {
    int memberCount = countMembers();
    return memberCount == 0
        ? clusterPeerCount
        : Math.min(
            MAX_COUNTED_PEER_COUNT,
            2 * (memberCount - 1) + Math.ceilDiv(clusterPeerCount, memberCount));
  }

  PoolLayout getLayout() {
    ClusterMap map = clusterMap.get();
    Snapshot current = snapshot;
    if (current.mapVersion() != map.version()) {
      current =
          new Snapshot(
              map.version(),
              PoolLayout.create(map, selfAddress, selectPoolSize(map, current.layout())));
      snapshot = current;
    }
    return current.layout();
  }

  private int selectPoolSize(ClusterMap map, PoolLayout previous) {
    if (poolSize != AUTOMATIC_SIZE) {
      return poolSize;
    }
    long metadataNodeCount =
        map.groups().stream()
            .flatMap(group -> group.replicas().stream())
            .map(NodeRef::id)
            .distinct()
            .count();
    double minGatewayCount =
        Math.max(MIN_GATEWAY_COUNT, MIN_GATEWAYS_PER_METADATA_NODE * metadataNodeCount)
            * (previous.getMemberCount() > 0 ? HYSTERESIS_FACTOR : 1);
    return PoolLayout.listGateways(map).size() >= minGatewayCount ? AUTOMATIC_POOL_SIZE : 0;
  }
}
