package dev.tessera.gateway.pool;

import dev.tessera.protocol.cluster.ClusterMap;
import java.util.function.Supplier;

/** Follows the cluster map with the pool of one gateway. Thread-safe. */
public final class PoolMembership {
  /** See {@link #countPeers}. The property is for experiments. */
  private static final int PEER_PERCENT = Integer.getInteger("tessera.pool.peerPercent", 50);

  private record Snapshot(long mapVersion, PoolLayout layout) {}

  private final Supplier<ClusterMap> clusterMap;
  private final String selfAddress;
  private final int poolSize;
  private volatile Snapshot snapshot = new Snapshot(-1, PoolLayout.NONE);

  /** With a {@code poolSize} below 2, the gateway forwards nothing. It may still be an owner. */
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
   * Returns the number of peers from which the batch delay is derived. A member has a connection to
   * and from each other member, and to its share of the cluster's {@code clusterPeerCount} replicas
   * and witnesses. A forwarded task waits for about twice as many flushes as a direct one, so only
   * a part of them counts.
   */
  public int countPeers(int clusterPeerCount) {
    int memberCount = countMembers();
    if (memberCount == 0) {
      return clusterPeerCount;
    }
    int connectionCount = 2 * (memberCount - 1) + Math.ceilDiv(clusterPeerCount, memberCount);
    return Math.ceilDiv(connectionCount * PEER_PERCENT, 100);
  }

  PoolLayout getLayout() {
    ClusterMap map = clusterMap.get();
    Snapshot current = snapshot;
    if (current.mapVersion() != map.version()) {
      current = new Snapshot(map.version(), PoolLayout.create(map, selfAddress, poolSize));
      snapshot = current;
    }
    return current.layout();
  }
}
