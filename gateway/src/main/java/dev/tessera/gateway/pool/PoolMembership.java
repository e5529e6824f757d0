package dev.tessera.gateway.pool;

import dev.tessera.protocol.cluster.ClusterMap;
import java.util.function.Supplier;

/** Follows the cluster map with the pool of one gateway. Thread-safe. */
public final class PoolMembership {
  /** A forwarded task waits for three flushes, so more connections do not lengthen the delay. */
  private static final int MAX_COUNTED_PEER_COUNT = 16;

  private record Snapshot(long mapVersion, PoolLayout layout) {}

  private final Supplier<ClusterMap> clusterMap;
  private final String selfAddress;
  private final int poolSize;
  private volatile Snapshot snapshot = new Snapshot(-1, PoolLayout.NONE);

  /** With a {@code poolSize} of 0 or 1, the gateway forwards nothing. It may still be an owner. */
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
      current = new Snapshot(map.version(), PoolLayout.create(map, selfAddress, poolSize));
      snapshot = current;
    }
    return current.layout();
  }
}
