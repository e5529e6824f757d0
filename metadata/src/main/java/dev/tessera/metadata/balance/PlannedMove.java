package dev.tessera.metadata.balance;

import dev.tessera.protocol.KeyRange;
import java.util.List;

/**
 * A move whose range the source has yet to select.
 *
 * @param sizeBytes the intended size of a move by {@link Reason#SIZE}, and the limit of a merge,
 *     which is 0 if the range must be empty
 */
public record PlannedMove(
    int sourceGroupId,
    int destinationGroupId,
    List<KeyRange> destinationRanges,
    Reason reason,
    MoveEffect effect,
    long sizeBytes) {

  /** What the source has too much of. */
  public enum Reason {
    LOAD,
    SIZE,
    RANGE_COUNT
  }

  boolean adjoinsDestination(KeyRange range) {
    return destinationRanges.stream().anyMatch(range::adjoins);
  }
}
