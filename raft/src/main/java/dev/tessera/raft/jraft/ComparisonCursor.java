package dev.tessera.raft.jraft;

import java.util.List;

/**
 * The position of a pass whose earlier pages were equal on all voters.
 *
 * @param storeIds the stores that have hashed all of those pages; empty if one has been reopened
 */
record ComparisonCursor(byte[] startKey, List<Long> storeIds) {}
