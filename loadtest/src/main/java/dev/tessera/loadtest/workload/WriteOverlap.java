package dev.tessera.loadtest.workload;

/** How a read relates in time to the writes of its key, or of the keys that it lists. */
public enum WriteOverlap {
  NONE,
  /** A write ended at most {@link #RECENT_MILLIS} before the read's intended start. */
  RECENT,
  /** A write was in flight during the read. */
  IN_FLIGHT;

  /** About one failover, so that it covers the writes that were acknowledged just before it. */
  static final int RECENT_MILLIS = 250;
}
