package dev.tessera.raft.identity;

import org.jspecify.annotations.Nullable;

/**
 * What a node or replica reports about its disk.
 *
 * @param incarnation a random number that identifies the current run
 * @param start the position that this run found on disk
 * @param current a position that is durable now
 */
public record Progress(long incarnation, Position start, Position current) {
  /** Returns whether this run started from less than an earlier run had made durable. */
  public boolean isRolledBackFrom(@Nullable Observation observation) {
    return observation != null
        && observation.incarnation() != incarnation
        && start.isBelow(observation.position());
  }

  /**
   * Returns whether this same run had reached a later position, as on a machine that was restored
   * with its memory. This progress must have been read after {@code observation} was received.
   */
  boolean isRolledBackWithinRun(@Nullable Observation observation) {
    return observation != null
        && observation.incarnation() == incarnation
        && current.isBelow(observation.position());
  }
}
