package dev.tessera.gateway.pool;

import dev.tessera.protocol.cluster.ClusterMap;
import java.util.function.Supplier;

/** Follows the cluster map with the pool of one gateway. Thread-safe. */
public final class PoolMembership {
  /** Selects the pool size by the number of gateways. */
  public static final int AUTOMATIC_SIZE = -1;

  // Pools of 16 raised the peak of 96 gateways, and smaller ones lowered that of 32
  // (journal/cache-pools.md). The gap between the two counts keeps one gateway's arrival or
  // departure from switching them repeatedly.
  private static final int AUTOMATIC_POOL_SIZE = 16;
  private static final int MIN_GATEWAY_COUNT_TO_FORM = 64;
  private static final int MIN_GATEWAY_COUNT_TO_KEEP = 56;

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
    int minGatewayCount =
        previous.getMemberCount() > 0 ? MIN_GATEWAY_COUNT_TO_KEEP : MIN_GATEWAY_COUNT_TO_FORM;
    return PoolLayout.listGateways(map).size() >= minGatewayCount ? AUTOMATIC_POOL_SIZE : 0;
  }
}
