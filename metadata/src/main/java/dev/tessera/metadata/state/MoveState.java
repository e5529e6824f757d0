package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's part in range moves: at most one outgoing and one incoming.
 *
 * @param lastImports for each source group, the highest move that has begun or ended here, so that
 *     a delayed message cannot begin it again
 * @param sequence a Lamport clock that each adoption and restart advances, so that the later owner
 *     of a range has a higher value than any state in which an earlier one owned it
 * @param numberOffset added to the log index of a new move, because a restart repeats indexes
 * @param choiceCount the number of operators' choices between claims that every later decision of a
 *     restart includes
 */
public record MoveState(
    @Nullable Outgoing outgoing,
    @Nullable Incoming incoming,
    List<MoveId> lastImports,
    long sequence,
    long numberOffset,
    int choiceCount) {
  static final MoveState NONE = new MoveState(null, null, List.of());

  public MoveState(
      @Nullable Outgoing outgoing, @Nullable Incoming incoming, List<MoveId> lastImports) {
    this(outgoing, incoming, lastImports, 0, 0, 0);
  }

  /**
   * The source group, and its {@code numberOffset} plus the index of the entry that started the
   * move.
   */
  public record MoveId(int sourceGroupId, long number) {}

  /** The source decides a move once, in its own log. */
  public enum Phase {
    COPYING,
    HANDED_OFF,
    ABORTED
  }

  /**
   * A move out of this group. It stays until the destination has acknowledged the decision.
   *
   * @param sequence the source's {@link MoveState#sequence} at the start of the move
   */
  public record Outgoing(
      long number, int destinationGroupId, KeyRange range, Phase phase, long sequence) {
    public Outgoing(long number, int destinationGroupId, KeyRange range, Phase phase) {
      this(number, destinationGroupId, range, phase, 0);
    }
  }

  /** A move into this group, whose rows are stored but not yet owned. */
  public record Incoming(MoveId id, KeyRange range, int nextChunkIndex) {}

  public boolean isMoving() {
    return outgoing != null || incoming != null;
  }

  /** Returns whether the outgoing move is {@code number}, and is not decided. */
  boolean isCopying(long number) {
    return outgoing != null && outgoing.number() == number && outgoing.phase() == Phase.COPYING;
  }

  /** Returns the range of an outgoing move that is not decided, or null. */
  public @Nullable KeyRange findCopiedRange() {
    return outgoing != null && outgoing.phase() == Phase.COPYING ? outgoing.range() : null;
  }

  /** Returns the ranges whose rows the group stores: those of {@code record}, and an import. */
  List<KeyRange> listStoredRanges(EpochRecord record) {
    return Stream.concat(
            record.ranges().stream().map(OwnedRange::range),
            Stream.ofNullable(incoming).map(Incoming::range))
        .toList();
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
    return new MoveState(newOutgoing, incoming, lastImports, sequence, numberOffset, choiceCount);
  }

  MoveState withIncoming(@Nullable Incoming newIncoming) {
    return new MoveState(outgoing, newIncoming, lastImports, sequence, numberOffset, choiceCount);
  }

  MoveState raiseSequence(long minSequence) {
    return new MoveState(
        outgoing,
        incoming,
        lastImports,
        Math.max(sequence, minSequence),
        numberOffset,
        choiceCount);
  }

  MoveState withNumberOffset(long newOffset) {
    return new MoveState(outgoing, incoming, lastImports, sequence, newOffset, choiceCount);
  }

  MoveState raiseChoiceCount(int minCount) {
    return new MoveState(
        outgoing, incoming, lastImports, sequence, numberOffset, Math.max(choiceCount, minCount));
  }

  MoveState markSeen(MoveId id) {
    if (hasSeen(id)) {
      return this;
    }
    Stream<MoveId> otherSources =
        lastImports.stream().filter(last -> last.sourceGroupId() != id.sourceGroupId());
    return new MoveState(
        outgoing,
        incoming,
        Stream.concat(otherSources, Stream.of(id)).toList(),
        sequence,
        numberOffset,
        choiceCount);
  }

  /** Decides the outgoing move {@code number}, unless it is already decided or gone. */
  MoveState decideOutgoing(long number, Phase decision) {
    if (outgoing == null || outgoing.number() != number || outgoing.phase() != Phase.COPYING) {
      return this;
    }
    return withOutgoing(
        new Outgoing(
            number,
            outgoing.destinationGroupId(),
            outgoing.range(),
            decision,
            outgoing.sequence()));
  }
}
