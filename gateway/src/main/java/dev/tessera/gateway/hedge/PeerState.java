package dev.tessera.gateway.hedge;

/** From the best to the worst target for a call. */
public enum PeerState {
  HEALTHY,
  /** A call was overdue recently. */
  BACKOFF,
  OVERDUE,
  SUSPECTED,
  /** Blob writes fail. */
  FAILING,
  /** Blob writes find the disk full. */
  FULL;

  /** A node with an overdue call gets no hedge, so that overload does not multiply itself. */
  public boolean acceptsHedges() {
    return this == HEALTHY || this == BACKOFF;
  }
}
