package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's part in range moves: at most one outgoing and one incoming.
 *
 * @param lastImports for each source group, the highest move that has begun or ended here, so that
 *     a delayed message cannot begin it again
 */
public record MoveState(
    @Nullable Outgoing outgoing, @Nullable Incoming incoming, List<MoveId> lastImports) {
  static final MoveState NONE = new MoveState(null, null, List.of());

  /** The source group, and the index of the entry in its log that started the move. */
  public record MoveId(int sourceGroupId, long number) {}

  /** The source decides a move once, in its own log. */
  public enum Phase {
    COPYING,
    HANDED_OFF,
    ABORTED
  }

  /** A move out of this group. It stays until the destination has acknowledged the decision. */
  public record Outgoing(long number, int destinationGroupId, KeyRange range, Phase phase) {}

  /** A move into this group, whose rows are stored but not yet owned. */
  public record Incoming(MoveId id, KeyRange range, int nextChunkIndex) {}

  public boolean isMoving() {
    return outgoing != null || incoming != null;
  }

  public boolean isImporting(MoveId id) {
    return incoming != null && incoming.id().equals(id);
  }

  /** Returns whether this move, or a later one from its source, has begun or ended here. */
  public boolean hasSeen(MoveId id) {
    return lastImports.stream()
        .anyMatch(
            last -> last.sourceGroupId() == id.sourceGroupId() && last.number() >= id.number());
  }

  MoveState withOutgoing(@Nullable Outgoing newOutgoing) {
    return new MoveState(newOutgoing, incoming, lastImports);
  }

  MoveState withIncoming(@Nullable Incoming newIncoming) {
    return new MoveState(outgoing, newIncoming, lastImports);
  }

  MoveState markSeen(MoveId id) {
    if (hasSeen(id)) {
      return this;
    }
    Stream<MoveId> otherSources =
        lastImports.stream().filter(last -> last.sourceGroupId() != id.sourceGroupId());
    return new MoveState(outgoing, incoming, Stream.concat(otherSources, Stream.of(id)).toList());
  }

  /** Decides the outgoing move {@code number}, unless it is already decided or gone. */
  MoveState decideOutgoing(long number, Phase decision) {
    if (outgoing == null || outgoing.number() != number || outgoing.phase() != Phase.COPYING) {
      return this;
    }
    return withOutgoing(
        new Outgoing(number, outgoing.destinationGroupId(), outgoing.range(), decision));
  }
}
