package dev.tessera.protocol.cluster;

/** What the coordinator leader concludes from a node's heartbeats. */
public enum NodeHealth {
  /** A heartbeat arrived recently. */
  LIVE,
  /** The node was live, and the current leader has not waited for its heartbeat long enough. */
  UNKNOWN,
  /** No recent heartbeat. The node keeps its replicas. */
  DOWN,
  /** Down for longer than the replacement timeout. Its replicas are being replaced. */
  FAILED,
  /** Another node ID has its address. Its replicas are being replaced. */
  SUPERSEDED;

  public boolean isGone() {
    return this == FAILED || this == SUPERSEDED;
  }
}
