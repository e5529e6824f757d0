package dev.tessera.witness;

/** Reads a {@link MarkerTable} as a gateway does. */
final class MarkerTables {
  private MarkerTables() {}

  /** Returns the least version at which a cache entry with these hashes is valid. */
  static long getUpperBound(MarkerTable table, int primaryHash, int secondaryHash, int bucketHash) {
    return Math.max(table.getFloor(), table.getSlotMarker(primaryHash, secondaryHash, bucketHash));
  }
}
